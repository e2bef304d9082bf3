# A backlog in another resolution was not stored

**Found by:** a model testing the ingest fixes.

**How it showed:** An encoder changed its resolution while the directory was paused, stopped, and connected to another relay. Its last 4 s were not stored.

**Cause:** A backlog that gets no epoch is [added to the previous one](encoder-moves-during-reopen.md), but only up to a change of layout, since an epoch has one `moov`.

**Fix:** The backlog is converted to that epoch's layout. It keeps the `moov` and the discontinuity number, and each keyframe carries its own parameter sets, as in a saved show. Renditions are matched from the highest down, so a ladder that came or went is covered too. In the saved show, ffmpeg decoded all 750 pictures to the input's checksums, also after `-ss` into the backlog and into the next epoch. From the replay playlist it decoded 744, as without the pause.

A segment with a `moov` of its own was rejected: a replay compares only the segments on both sides of an epoch's start, so it would miss the change if the encoder reconnects in the new resolution.

Still not stored: another audio format or rotation, which cannot change in band, and [a picture](large-chunk-ends-extension.md) above the gateway's burst of the previous declaration.

**Cost:** The epoch's description names the earlier resolution. Unless the show's epochs differ in their codec parameters, the other keyframes of a saved show have no parameter sets, so a player that seeks out of the backlog must restore those of the `moov`. Browsers were not tested on such a replay.

**Tests:** `TestFencedRemainderOfAnotherResolutionIsStoredInThePreviousEpoch` lacked 300 pictures without the fix. `TestConvertedChunksKeepEveryFrameAndItsParameterSets`, `TestChunksThatTheTargetCannotDecodeAreNotConverted`. `ingest/encoder-moves-during-reopen.py TRIGGER=resolution` passed 3 of 3; with `TRIGGER=audio` it is an expected failure.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
