# A sealed relay served from its cached view

**Found by:** a model testing the directory.

**How it showed:** After a restart without the directory it admitted viewers, while `node drain` called it sealed.

**Cause:** The cache was written up to 31 s late and never synced. The policy and the revocations shared that write.

**Fix:** A change of access is written at once and synced, as are the ticket keys, and the seal is reported only afterwards. If the write fails, the cache is removed. For a disk from before the seal, the parents' access notice says so.

**Cost:** A relay whose cache can be neither written nor removed does not report its seal, and logs why. The syncs were not measured.

**Tests:** `TestSealIsReportedOnlyOnceNoRestartWouldServe`, `TestChangeOfAccessIsCachedAtOnce`; `directory/sealed-relay-serves-from-cache.py`, 3 of 3.
