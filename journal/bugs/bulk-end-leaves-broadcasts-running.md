# Broadcasts stayed live after 2,000 concurrent ends

**Found by:** a model testing the operator's tools.

**How it showed:** Every request got 200, but the first broadcasts stayed live and kept getting acks. 547cd82 has this too.

**Cause:** The view holds the last 1,024 ends, and dropped the first before any node had seen them. A hall consulted its checkpoint only at an open. That also lacked an end without a revocation, since it was made from the same bounded list.

**Fix:** Each tick also compares the broadcasts on air with the checkpoint. With that alone the case still failed, so the history of a checkpoint's changes now holds each ended epoch. It has at least the last 4,096 changes, and is not in a snapshot: a hall that needs a whole checkpoint gets only the last 1,024 such ends. By reading, `stream.ended` of such a show has the reason `publisher`, since the directory has dropped the entry too.

**Cost:** Two map lookups per stream and tick.

**Tests:** `TestTerminationThatTheViewLacksEndsARunningBroadcast`, `TestOriginGetsATerminationThatHasLeftTheViewSinceItsCheckpoint`, `operator/bulk-end-leaves-broadcasts-running.py`.
