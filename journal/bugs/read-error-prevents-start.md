# A bad sector in the newest log file prevented every start

**Found by:** a model testing storage.

**How it showed:** Each start ended with "open store: scan ...: input/output error".

**Cause:** The scan returned every error but EOF.

**Fix:** After EIO the scan reads block by block, and treats an unreadable block as damage. Repair copies the skipped records. The rebuild of an index and the erasure use the same reader.

**Cost:** None without an error.

**Tests:** `TestScanSkipsAnUnreadableBlock` failed without the fix. `test/faults/storage/read-error-prevents-start.py`. With the fix, each script passed 3 of 3 runs.
