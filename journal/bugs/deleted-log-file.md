# A hall kept confirming segments into a deleted log file

**Found by:** two models, testing storage and the operator's tools.

**How it showed:** After `rm segments/*.log` in a running hall, acks continued with one readable copy, and the hall was ready. Replacing the other disk then lost every segment.

**Cause:** The writer kept its descriptor, reads opened the name, and the sizes in memory were trusted. Repair wrote into the same unlinked file.

**Fix:** The writer checks its file's size by name before each commit, and starts another file on a loss. The link count would have missed a rename or a truncation. A goroutine lists the directory for the sealed files.
A loss makes the missing records damaged, the hall out of sync, and repair compare inventories again. Repair also skipped damaged records below the gone limit, and now copies them.

**Cost:** One `stat` for each commit, and a listing that is limited to 2% of a core up to 200 ms a listing; not measured.

**Tests:** `TestDeletedLogFilesAreCopiedBackWithoutARead` failed without the fix. `test/faults/storage/deleted-log-file-is-not-copied-back.py`, `test/faults/operator/deleted-log-file-not-copied-back.py`. With the fix, each script passed 3 of 3 runs.
