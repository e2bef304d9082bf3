# One large instance left viewers queued for good

**Found by:** a model testing the operator's tools.

**How it showed:** With an instance of 200 Mbit/s beside six edges of 10, 71 of 90 viewers were admitted and no second instance was ordered. A sale for 200 admitted 143. 547cd82 admitted all.

**Cause:** The fix for a large edge limits any relay with over half of the edges' rate, also an instance. The autoscaler had its own model of the limits, which lacked that one. It also raised a reported limit to half of the link, so instances that CPU limits were overestimated too.

**Fix:** Admission and the autoscaler derive their limits from one type, `ledger.Links`. Running instances count with the limit that they report; only those still to be ordered are assumed to admit at least half of their link.

**Cost:** Such clusters rent more instances. If instances admit under half of their link, the target takes several boots to reach.

**Tests:** `TestUnevenClusterGetsItsCapacityAndKeepsIt`, which fails with the old model, and `test/faults/directory/large-instance-leaves-standing-queue.py` and `single-large-instance-lacks-capacity.py`.
