# The reserve did not hold an edge with most of the edges' rate

**Found by:** a model testing the core.

**How it showed:** With edges of 80, 10 and 10 Mbit/s, the loss of the first left 6 of 140 viewers queued.

**Cause:** The reserve's share is capped at 50%, and nothing lowered the large edge's load instead.

**Fix:** While the cap applies, an edge admits only the viewers that the others' reserves hold. Removing the cap would have ignored the central relays' reserves, and cost more capacity.

**Cost:** Such a cluster admits fewer viewers; by the formula, that edge takes 23 Mbit/s instead of 36. Even clusters are not affected.

**Tests:** `TestReserveHoldsAnEdgeWithMostOfTheRate`. `test/faults/history/large-edge-exceeds-reserve.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
