# `stream end` of a later show discarded an earlier show's backlog

**Found by:** a model testing outages.

**How it showed:** Sellers ended their shows after a site cut, and started new ones. The operator ended those, and 25 segments of the first were never stored.

**Cause:** The gateway and the origins refused the backfill of every epoch up to the ended one.

**Fix:** The origins decide from their records: a backfill continues if its show has a clean end, or a successor, before the ended epoch. A deletion, or an end of a stream whose tokens have ever been revoked, still stops all. Naming the show in the directory's termination would have changed the replicated state, the view and the checkpoint.

**Cost:** One index read for a backfill below an ended epoch.

**Tests:** `TestOperatorsEndSparesTheBackfillOfAnEarlierShow` failed without the fix. `test/faults/outages/end-of-later-show-discards-backfill.py`. With the fix, each passed 3 of 3 runs.
