# A deleted log file, or a power loss, made acked segments read as never acknowledged

**Found by:** a model testing storage; the power loss by reading the code.

**How it showed:** Both halls were killed, one lost its disk, and the other's unindexed log file was deleted. Both answered `not_yet`.

**Cause:** The start removed an entry file that had no log file, since the salt that verifies its entries is in that file's name. It also ignored the placeholders of an entry file.
And the entry file was not synced, so after a power loss it could lack the records of a lost sector.

**Fix:** The salt is taken from the entries' own checksums, by majority. The log file then counts as truncated to nothing, and its records and placeholders are indexed. The entry file is synced before a commit completes.
If the entry file is deleted too, the disk equals an older backup, and only the peer can know more.

**Cost:** A second `fdatasync` in each commit; see `journal/cost-of-fixes.md`.

**Tests:** `TestDeletionOfAnUnindexedFileIsDamage` and `TestEntryFileSurvivesAPowerLoss` failed without the fix. `test/faults/storage/truncated-log-reads-as-never-acked.py` with `TRIGGER=delete` passed 3 of 3 runs.
The power loss was shown only on the simulated disk, since killing a process keeps the page cache.
