# A hall replaced acked bytes with its peer's refused bytes

**Found by:** a model testing the fixes of storage.

**How it showed:** Hall a restarted while the halls were cut off, and segments were acked. Hall b then got an empty disk and other bytes, and hall a copied them.

**Cause:** The fix in `refill-keeps-other-bytes.md` replaced any unverified record, also with a copy that was itself unverified.

**Fix:** A copied record states since when its hall has been unverified, and the copy of the later start loses: the hall that lacks acked bytes lost them after the ack. Replacing only with verified copies was rejected, since the hall that compares first would become verified with the wrong bytes.

**Cost:** One trailing field. This tie-break compares the halls' wall clocks.

**Tests:** `TestOfTwoUnverifiedCopiesThatOfTheLaterStartIsReplaced` failed without the fix. `test/faults/storage/unverified-hall-replaces-acked-bytes.py`. With the fix, each script passed 3 of 3 runs.
