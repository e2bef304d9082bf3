# A leader that no node reached stayed the leader

**Found by:** a model testing the directory, as a lead.

**How it showed:** No broadcast could start, and healthy streams got `stream.unhealthy`.

**Cause:** Raft checks only the paths between replicas.

**Fix:** Each replica counts the nodes that call it. The leader transfers its leadership to a replica with over twice its own count, which cannot cycle. A smaller group of nodes that reaches only a follower stays cut off.

**Cost:** One map update for each heartbeat; not measured.

**Tests:** `TestLeaderThatNoNodeReachesIsReplaced`. Seen failing without the fix. Scripts, each passing 3 of 3: `directory/leader-cut-off-from-nodes.py`.
