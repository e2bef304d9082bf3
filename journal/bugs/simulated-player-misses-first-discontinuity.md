# The simulated HLS player missed a discontinuity before a playlist's first segment

**Found by:** seed 67 of `vokalo simulate-seeds`, at 410a264a.

**How it showed:** `unmarked_gap` for a player that had failed over for 10 s across a takeover. Its next segment, the first of the new epoch, was by then the first in the playlist.

**Cause:** A playlist states that discontinuity only in `EXT-X-DISCONTINUITY-SEQUENCE`, which the simulated player did not read. The relay's playlist was correct.

**Fix:** A rise of the discontinuity number marks a segment, as the tag does.

**Cost:** None.

**Tests:** `TestDiscontinuitySequenceMarksTheFirstListedSegment` fails without the fix. Seed 67 fails at 410a264a, and passes there with the fix.
