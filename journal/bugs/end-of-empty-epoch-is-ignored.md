# The end of an epoch without a chunk did not end the show

**Found by:** a model testing storage.

**How it showed:** A seller reconnected, and ended before its first chunk. No end was stored, so the next show was recorded under the same ID and got the old cue.

**Cause:** A hall took an end before any chunk for the withdrawal of an open that the other hall had refused.

**Fix:** The empty query with which a gateway confirms an admission now marks the broadcast as admitted. A gateway of 547cd82 sends none.

**Cost:** None.

**Tests:** `TestAdmittedBroadcasterEndsItsShowWithoutAChunk` and `test/faults/storage/end-of-empty-epoch-is-ignored.py` failed without the fix.
