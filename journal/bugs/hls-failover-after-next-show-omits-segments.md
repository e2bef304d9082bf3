# An HLS failover after the next show has begun omits the last segments (open)

**Found by:** a model testing the fixes.

**How it showed:** The holder froze, the show ended 3 s later and the next began at once. The redundant variant answered with an empty final playlist, so 4 segments were omitted without a mark. The same holds 15 s after the end.

**Cause:** By reading: a subscription replays an ended show's last segments only until the next show is on air, and a session that precedes the show gets the empty playlist.

**Fix:** None was tried yet.

**Cost:** None.

**Tests:** `test/faults/history/hls-failover-after-next-show-omits-segments.py`, an expected failure.
