# A node behind NAT that rebooted during an election was reported as down

**Found by:** the list of known bugs.

**How it showed:** From 3 to 5 s into the term the status had a problem for a node whose process was sending heartbeats.

**Cause:** Such a process cannot prove that the recorded one has exited, so its activation waits for 5 s. The status knew only of activated processes.

**Fix:** A node whose activation the leader defers is not down. The wait stays: a second host with a copy of the node's files sends the same heartbeat, and must not displace the running process.

**Cost:** None.

**Tests:** `TestNodeIsNotDownWhileItsActivationIsDeferred`.
