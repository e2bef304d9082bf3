# The status was ready after an origin had exited

**Found by:** a model fixing the directory, when `TestDeletedRecordingsNeverReturn` failed once.

**How it showed:** The test killed both origins, saw `ready`, and dialled one before it listened.

**Cause:** Readiness went by the lease alone.

**Fix:** An origin whose connection has closed does not count.

**Cost:** None.

**Tests:** `TestClusterIsNotReadyOnceAnOriginHasDisconnected`. Seen failing without the fix. `TestDeletedRecordingsNeverReturn` then passed 3 of 3.
