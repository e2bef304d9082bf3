# An origin whose writes failed on a quota looked healthy

**Found by:** a model testing storage.

**How it showed:** Nothing was acked, no problem named the hall, and new broadcasts were admitted.

**Cause:** The fault and the admission used only `statfs`.

**Fix:** Any write of the log or the index that fails for space makes the disk count as full, until a test write succeeds. Waiting for an append to succeed would never end in a hall that admits nobody.

**Cost:** A write of 1 MiB up to four times a second while the disk is full.

**Tests:** `TestQuotaErrorExhaustsSpaceUntilWritesSucceed` failed without the fix. `test/faults/storage/quota-errors-are-not-reported.py`. With the fix, each script passed 3 of 3 runs.
