# A record with a corrupt frame header read as "never acknowledged"

**Found by:** the project's list of known issues.

**How it showed:** Both halls were killed, one lost its disk, and one bit of a header was flipped in the other's newest log file. Both then answered `not_yet` for that acked segment.

**Cause:** A log file without an index is scanned, and the scan took an invalid header, or a corrupt record in the last commit, for a torn write.

**Fix:** A record repeats every field of its header, so the scan rebuilds the header at each offset where a frame can start. One of the two stored checksums must confirm it, and only the salted one where the offset may lie inside a payload. The record is then served.
A corrupt record of the last commit counts as damaged unless one of its sectors is zero or unreadable, as after a torn write.

That could not help if the sector with the header and the start of the record is lost. So each commit's entries are also appended to `NUMBER.v1.entries`, which the scan consults and the index replaces.
Guessing keys from holes in a stream would miss first and last segments, and copies of the headers in the log would change its format.
The file is not synced, which would double the syncs of a commit. A power loss can thus take its last entries; those records are hidden only if their sector and the peer's disk are lost as well.

**Cost:** One buffered write of 52 bytes for each record, once for each commit; not measured. One more file, which earlier releases ignore.

**Tests:** `TestScanLosesOnlyTheRecordWithAFlippedBit`, `TestLostSectorOfAnUnindexedFileIsDamage` and `test/faults/storage/corrupt-header-reads-as-never-acked.py`, also with `TRIGGER=sector`, failed without the fix.
