# The simulated HLS player missed a discontinuity before a playlist's first segment

**Found by:** seed 67 of `vokalo simulate-seeds`, at 410a264a.

**How it showed:** `unmarked_gap` for a player that had failed over for 10 s across a takeover. Its next segment, the first of the new epoch, was by then the first in the playlist.

**Cause:** A playlist states that discontinuity only in `EXT-X-DISCONTINUITY-SEQUENCE`, which the simulated player did not read. The relay's playlist was correct.

**Fix:** A rise of the discontinuity number marks a playlist's first segment, as the tag does. After a change of variant that segment must also be of a new epoch.
At first any rise counted, so a relay with wrong discontinuity numbers could have hidden a skip. Forgetting the number at a change of variant would bring this bug back.

**Cost:** None.

**Tests:** `TestDiscontinuitySequenceMarksTheFirstListedSegment` fails without the fix, and `TestDiscontinuitySequenceOfAnotherVariantMarksOnlyANewEpoch` with its first version. Seed 67 fails at 410a264a, and passes there with the fix.
