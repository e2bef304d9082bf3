# Broadcasts stayed live after 2,000 concurrent ends

**Found by:** a model testing the operator's tools.

**How it showed:** Every request got 200, but the first broadcasts stayed live and kept getting acks. 547cd82 has this too.

**Cause:** The view holds the last 1,024 ends, and dropped the first before any node had seen them. A hall consulted its checkpoint, which has them all, only at an open.

**Fix:** Each tick also compares the broadcasts on air with the checkpoint. By reading, `stream.ended` of such a show has the reason `publisher`, since the directory has dropped the entry too.

**Cost:** Two map lookups per stream and tick.

**Tests:** `TestTerminationThatTheViewLacksEndsARunningBroadcast`, `operator/bulk-end-leaves-broadcasts-running.py`.
