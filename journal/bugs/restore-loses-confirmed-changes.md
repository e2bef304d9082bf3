# A restore discarded confirmed changes

**Found by:** a model testing outages. It was a known limit.

**How it showed:** After `node revoke`, `stream end --revoke` or `policy set` had exited with 0, two replicas were lost. The restored directory lacked the change. It lacked every drain too.

**Cause:** The API answered before an origin had the checkpoint, and the checkpoint had no drains.

**Fix:** Origins report the version that they have saved, and the API waits for it. Without any origin's copy it answers 503. The checkpoint lists the operator's drains.

**Cost:** Consecutive CLI changes took 0.4 to 0.6 s each on loopback, against 0.03 s. With all origins down a change takes effect but is not confirmed. New optional fields in the report and the checkpoint.

**Tests:** `TestChangeIsConfirmedOnlyOnceAnOriginHasSavedIt`, `TestOperatorDrainOutlastsRestore`. Seen failing without the fix. Scripts, each passing 3 of 3: `outages/restore-loses-confirmed-changes.py`.
