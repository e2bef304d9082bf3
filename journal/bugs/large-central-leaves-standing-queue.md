# Beside large central relays, viewers stayed queued and nothing was ordered

**Found by:** a model testing the operator's tools.

**How it showed:** With central relays of 200 Mbit/s and edges of 10, 58 of 90 viewers were admitted, while the status gave a capacity of 217 Mbit/s and a target of 0. 547cd82 has it too.

**Cause:** A central relay admits no more viewers than the largest edge holds, but left that out of the limit that it reports.

**Fix:** It reports that limit. The autoscaler applies it too, so it also corrects the reports of 547cd82, and knows that a larger instance raises it.

**Cost:** The status shows a lower capacity for such clusters.

**Tests:** `TestUnevenClusterGetsItsCapacityAndKeepsIt`, which fails with the old model, and `test/faults/directory/large-central-leaves-standing-queue.py`.
