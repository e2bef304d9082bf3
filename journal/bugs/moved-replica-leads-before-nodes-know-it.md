# A replica that had moved was elected before all nodes had its address

**Found by:** a model testing the operator's tools.

**How it showed:** With half of the nodes' settings edited, the others stayed `relay_down` for as long as the moved replica led.

**Cause:** Nodes dialled only their own list, and the leadership moves only for two thirds of the nodes.

**Fix:** A follower's refusal names the leader's index and address. The node dials that whenever its own entry for that index accepts no connection. A transfer for fewer nodes was rejected: one node's broken path would cause elections.

**Cost:** A header, which nodes of 547cd82 ignore. If the old address drops packets, each new connection takes 1.5 s longer.

**Tests:** `TestNodeFindsALeaderThatHasMoved`; `operator/moved-replica-leads-before-nodes-know-it.py`, which fails without the fix.
