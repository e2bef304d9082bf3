# Beside a large edge, a needed instance was terminated and ordered in a loop

**Found by:** a model testing the operator's tools.

**How it showed:** With edges of 100 and 10 Mbit/s and constant demand, there were 7 launches and 6 terminations in 50 s. 547cd82 had none of that.

**Cause:** The large edge is limited only while no instance runs. The autoscaler did not know that, and predicted 58 Mbit/s without the instance, where the truth was 25.

**Fix:** That of [the large instance](large-instance-leaves-standing-queue.md).

**Cost:** None.

**Tests:** `TestUnevenClusterGetsItsCapacityAndKeepsIt`, which fails with the old model, and `test/faults/directory/large-edge-makes-instances-oscillate.py`.
