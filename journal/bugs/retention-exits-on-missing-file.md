# Retention ended the origin if a file was already missing

**Found by:** a model testing storage.

**How it showed:** Both origins exited when a log file that had been deleted by hand expired.

**Cause:** `ErrNotExist` from a removal counted as a failure of the store.

**Fix:** It is ignored for log files, markers and merged index files.

**Cost:** None.

**Tests:** `TestRetentionToleratesMissingFiles` failed without the fix. `test/faults/storage/retention-exits-on-missing-log-file.py`. With the fix, each script passed 3 of 3 runs.
