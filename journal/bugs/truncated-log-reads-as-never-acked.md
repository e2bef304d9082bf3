# A truncated log file made acked segments read as never acknowledged

**Found by:** a model testing storage.

**How it showed:** Both halls were killed, one lost its disk, and the other's unindexed log file was truncated. Both answered `not_yet`.

**Cause:** The scan ignored the entry file's entries beyond the end of the log, for the sake of copies of a running store.

**Fix:** They count as damaged, like those of an index. For a deleted file, see `deleted-log-reads-as-never-acked.md`.

**Cost:** A backup whose entry file was copied later than its log answers `unknown` for the records in between, if the peer lacks them too.

**Tests:** `TestTruncationOfAnUnindexedFileIsDamage` and `test/faults/storage/truncated-log-reads-as-never-acked.py` failed without the fix.
