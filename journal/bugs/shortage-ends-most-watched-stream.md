# A shortage ended the most watched stream first if its bitrate was high

**Found by:** a model testing the core.

**How it showed:** With the site's egress at 70% of its load, the edges closed 20 to 30 of the 30 viewers of a 4 Mbit/s stream, and kept 44 of 57 sole viewers of small ones.

**Cause:** Streams were ranked by viewers per byte, where the promise and the sources' backlogs go by viewers.

**Fix:** A shortage ranks by viewers, and by rate only among equals.

**Cost:** A shortage can queue more viewers in all than the earlier order did.

**Tests:** `TestShortageSparesTheMostWatchedStreamAtAnyBitrate` failed without the fix. `test/faults/history/shortage-ends-most-watched-stream.py` passed 3 of 3 runs.
