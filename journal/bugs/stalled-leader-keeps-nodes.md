# A leader whose disk stalled kept every node

**Found by:** a model testing the directory.

**How it showed:** The elected leader had no node: no broadcast started, and `stream end` had no effect.

**Cause:** The Raft loop was blocked in the write, so the term never ended, and heartbeats need no commit.

**Fix:** During a write of over 0.8 s, the leader serves only while its polls of the replicas show a majority in its term. It ends the term once a majority has left it. After 2.5 s a replica has the phase `stalled`. Refusing on the stall alone was rejected: replicas that share a slow disk elect nobody, and would have lost their nodes for nothing.

**Cost:** Not measured.

**Tests:** `TestStalledLeaderStopsServingOnceItsPeersMoveOn`. Seen failing without the fix. Scripts, each passing 3 of 3: `directory/stalled-leader-keeps-nodes.py`.
