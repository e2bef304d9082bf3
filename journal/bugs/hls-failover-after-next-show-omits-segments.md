# An HLS failover after the next show had begun omitted the last segments

**Found by:** a model testing the fixes.

**How it showed:** The holder froze, the show ended 3 s later and the next began at once. The redundant variant answered with an empty final playlist, so 4 segments were omitted without a mark. The same held 15 s after the end.

**Cause:** HLS numbers are in the segments. A relay that got none of the show's had no numbers to list. If the next show had ended too, its status named no show, and the session was taken for one of that show.

**Fix:** When a show goes off air, each hall states its last numbers in a frame of their own, which relays pass on. Such a relay lists the last 30 numbers as gaps.
Serving the segments was rejected, since an operator may have deleted them. An error was rejected, since every redundant variant would give it.

**Cost:** Frame 45 on `live` links, up to four for each subscription. The playlist is still empty behind a parent or halls of 547cd82, in formats other than fMP4, and once the halls have forgotten the stream, 30 s after its last show.

**Tests:** `test/faults/history/hls-failover-after-next-show-omits-segments.py` failed without the fix, also with `CONTROL=1 PLAYER_TIMEOUT=22`. `TestFailoverToARelayWithoutTheShowListsItsEndAsGaps` needs the new frame.
