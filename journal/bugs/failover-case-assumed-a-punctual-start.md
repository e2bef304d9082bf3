# The case of a failover after the next show assumed a punctual start

**Found by:** a run of the fault cases on loaded cores.

**How it showed:** `history/hls-failover-after-next-show-omits-segments.py` got 503 in its setup. Of 24 runs, 8 at a time on three cores, 4 could not run and 3 failed.

**Cause:** The case was wrong twice. It joined once, 3 s after it had started the publisher, when a relay that lacked CPU answered `queued`, or the stream was not on air yet.
And it expected 11 segments, although `--duration` includes the publisher's start: in a failed run whose output was kept, the show had 10, and all were listed.

**Fix:** The join follows `Retry-After` until the time of the freeze. The show's last segment is the last that the publisher reports as acknowledged. With a punctual start, the timing and the check are the same.

**Cost:** None.

**Tests:** The case itself. It still fails on the parent of 838c609c.
