# Deleted payloads stayed on a disk after a confirmed erasure

**Found by:** two models, testing storage and the operator's tools.

**How it showed:** The damaged or truncated frame of a repaired record was never zeroed. One zeroed sector made a whole file count as erased.

**Cause:** Erasure searched only the files of indexed frames and their predecessors, found only frames with an intact header, and took eight zero bytes as proof of an earlier erasure.

**Fix:** A marker names each log file with a replaced or skipped frame, and every erasure searches those. It also zeroes the bytes that neither a header nor the index accounts for. The scrubber writes the markers for damage from before this fix.
The mark is trusted only in the first erasure of a process, and needs an intact header and zeros at both ends of the record.
Zeroing a frame as soon as it is found damaged was rejected: after a transient read error it may be the only good copy.

**Cost:** The first erasure after a start reads the headers of every marked file. A header read is 4 KiB.

**Tests:** `TestErasureCoversDamagedFrames` failed without the fix; `TestScrubFindsOrphansWithoutAMarker`. `test/faults/storage/deletion-leaves-damaged-record.py`, also with `SKIP_READ=1`; `test/faults/operator/erasure-skips-repaired-record.py`. With the fix, each script passed 3 of 3 runs.
