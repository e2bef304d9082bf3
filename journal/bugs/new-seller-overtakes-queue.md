# A new seller took the capacity that a queued one was waiting for

**Found by:** the list of known bugs.

**How it showed:** A seller left just after a waiting one's refusal, and a newcomer was admitted in its place.

**Cause:** A relay kept no record of the sellers that it had queued.

**Fix:** It keeps the 256 oldest until 0.5 s after their hints, and a later seller gets only the capacity beyond theirs. One that is too large for the free capacity is not recorded, so that it blocks nobody.

**Cost:** Capacity can stay unused for one hint if the waiting seller gives up or is admitted elsewhere. The order holds at each relay: one that has queued nobody still admits a newcomer.

**Tests:** `TestNewSellerDoesNotOvertakeAWaitingOne`; `history/new-seller-overtakes-queue.py`.
