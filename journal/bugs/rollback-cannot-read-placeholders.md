# After a rollback, a hall with a placeholder could not refill its peer

**Found by:** a model testing the fixes of storage.

**How it showed:** 547cd82 listed the placeholder as present, failed to parse it, and so ended every repair connection.

**Cause:** The fix for expired and lost records added empty frames with a valid checksum, on the wrong guess that origins need not go back.

**Fix:** The frame has a checksum that the old scan rejects, and its index entry points beyond the file, which the old release takes for damage.

**Cost:** While it is rolled back, a hall answers as 547cd82 does for expired segments.

**Tests:** `TestPlaceholderIsNoRecordToThePreviousRelease` failed without the fix. `test/faults/storage/rollback-cannot-read-placeholders.py`, also with `KEEP_DISK=1`. With the fix, each script passed 3 of 3 runs.
