# A record with a corrupt frame header read as "never acknowledged"

**Found by:** the project's list of known issues.

**How it showed:** Both halls were killed, one lost its disk, and one bit of a header was flipped in the other's newest log file. Both then answered `not_yet` for that acked segment.

**Cause:** A log file without an index is scanned, and the scan took an invalid header, or a corrupt record in the last commit, for a torn write.

**Fix:** A record repeats every field of its header, so the scan rebuilds the header at each offset where a frame can start. One of the two stored checksums must confirm it, and only the salted one where the offset may lie inside a payload. The record is then served.
A corrupt record of the last commit counts as damaged unless one of its sectors is zero or unreadable, as after a torn write.

Still open: if the sector with the header and the start of the record is lost, nothing on that disk names the key.
Guessing it from a hole between a stream's neighbouring frames would miss first and last segments, and would mark segments that were never stored. A copy of each header at the end of its commit would work, but changes the log's format and was not tried.

**Cost:** A start reads the damaged extents of an unindexed file a second time.

**Tests:** `TestScanLosesOnlyTheRecordWithAFlippedBit` and `test/faults/storage/corrupt-header-reads-as-never-acked.py` failed without the fix. With `TRIGGER=sector` the script is an expected failure.
