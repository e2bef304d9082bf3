# A hall that had missed an operator's end stored that epoch's backfill

**Found by:** a model testing outages.

**How it showed:** A hall and a gateway that were down at `stream end` started without the directory and the other hall. The recording grew by three segments.

**Cause:** The hall trusted the checkpoint on its disk.

**Fix:** The answer to a backfill waits until the checkpoint is confirmed or the peer is reachable. Requiring the directory would have lost backlogs whenever both halls restart without it.

**Cost:** A lone restarted hall stores no backfill until the directory or its peer returns; nothing can be acked then.

**Tests:** `TestBackfillWaitsUntilTheHallKnowsTheOperatorsEnds` failed without the fix. `test/faults/outages/backfill-after-operator-end.py`, also with `FAULT=restart`. With the fix, each passed 3 of 3 runs.
