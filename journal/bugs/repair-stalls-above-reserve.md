# Repair did not resume when a full disk was above the reserve

**Found by:** a model testing storage.

**How it showed:** With 3.8% free, live segments were stored again, and the missed range kept one copy.

**Cause:** Repair waited for twice the reserve.

**Fix:** It waits only while the store refuses segments.

**Cost:** Repair can use the space down to the reserve.

**Tests:** `TestRepairResumesAboveTheReserve` failed without the fix. `test/faults/storage/repair-stalls-above-reserve.py`. With the fix, each script passed 3 of 3 runs.
