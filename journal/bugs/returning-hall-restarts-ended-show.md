# A hall that had missed a restore made an ended show start and end again

**Found by:** a model testing the operator's tools.

**How it showed:** The hall returned while the stream had an unattached grant. Show 1 got `stream.started` and `stream.ended` once a second for 30 s. A regression of 44312c5a.

**Cause:** `hasOnlyNewGrants` was true between any later grant and its start, not only the first after the restore.

**Fix:** It requires the ID of the first show that a restored directory can name.

**Cost:** If the shards grow between the restore and a stream's first grant, or the directory has forgotten streams since, a missing shard's show may get no end.

**Tests:** `TestReturningHallDoesNotRestartAShowBeforeALaterOne`, `operator/returning-hall-restarts-ended-show.py`.
