# Before a sale, instances were terminated and ordered in a loop

**Found by** a model testing the directory.

**How it showed.** 14 launches and 12 terminations in 95 s at constant demand.

**Cause.** Scale-in assumed that the remaining relays keep their limits, but their share of the reserve rises when an instance leaves.

**Fix.** Orders and drains use the same model, which no longer depends on the present count: see [sale-lacks-capacity](sale-lacks-capacity.md).

**Cost.** None beyond that.

**Tests.** `TestSaleGetsItsCapacityFromLargeInstancesAndKeepsIt` failed on the earlier code and passes. `directory/sale-instances-oscillate.py`.
