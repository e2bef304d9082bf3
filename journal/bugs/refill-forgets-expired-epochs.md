# A replaced disk forgot what retention had deleted

**Found by:** two models, testing storage and the operator's tools.

**How it showed:** A refilled hall answered `not_yet` for expired segments. After both replacements, a superseded epoch returned on air.

**Cause:** The inventory had only present records, and the expired run was never copied.

**Fix:** After the inventory, repair fetches each stream's last expired segment and the metadata after it, and stores them as placeholder frames. They come last, because the gone limit would stop the copy of lower keys, and because records expire during a refill.

**Cost:** One request type, which 547cd82 is not sent, and about three frames of 48 bytes for each expired stream; not measured.

**Tests:** `TestReplacedDisksKeepWhatHasExpired` failed without the fix. `test/faults/storage/replaced-disk-forgets-expired-epochs.py`, `test/faults/operator/expired-segments-not-yet-after-refill.py`. With the fix, each script passed 3 of 3 runs.
