# One larger running instance shrank the order for a sale

**Found by:** a model testing the fixes.

**How it showed:** With one instance of an earlier, larger type, 7 instances were ordered instead of 28, and the sale opened with 62% of its audience.

**Cause:** The fix for [a low `node_mbps`](low-node-mbps-orders-too-many.md) assumed the running instances' rate for new ones.

**Fix:** Running instances count with the rate that they report, and new ones with the setting.

**Cost:** A setting that is too low orders too many again, but they are returned once they report. That fix's test therefore counts the instances that remain, exactly, and allows no launch after the first order. Its earlier demand, a first order as small as with the right setting, contradicts this bug's test on the same input.

**Tests:** `TestLargerRunningInstanceDoesNotShrinkAnOrder` and `test/faults/directory/large-instance-shrinks-sale-order.py`, a long case.
