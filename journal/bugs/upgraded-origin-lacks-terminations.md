# An origin from 5e76e0c kept a checkpoint without ended epochs

**Found by:** a model testing the operator's tools, by reading.

**How it showed:** A restore before the next change would have lost them.

**Cause:** The directory sent nothing to an origin with the present version.

**Fix:** It sends the whole checkpoint to an upgraded origin whose copy the earlier release wrote, and the origin takes it.

**Cost:** None.

**Tests:** `TestUpgradedOriginGetsWhatItsEarlierReleaseDropped`, `TestCheckpointOfEarlierReleaseIsCompleted`. Seen failing without the fix. No run on real processes.
