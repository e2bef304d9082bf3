# New sellers took half of the failover reserve

**Found by:** a model testing the core.

**How it showed:** After sellers had overflowed to full edges, one killed edge left 13 admitted viewers queued.

**Cause:** New sellers could use half of a reserve whose slack is a fifth.

**Fix:** They may use a tenth, or up to the limit of small streams' viewers if that is more. A first attempt with 15% failed the test at three edges: sellers also add to the load of the relay that fails. From about 12 edges the small streams' 1% of the link is the limit, and from about 24 it exceeds the slack; the 2% above the limit of a resume cover that.

**Cost:** An edge that is full of viewers takes new sellers on 1% of its link instead of 5% with 12 edges. There is no change with 60, or at central relays. With all changes of that commit and the next, `vokalo plan scenarios/flash-sale-small.yaml` went from a reach of 0.956 to 0.955, with 0.995 of the sellers on air in both.

**Tests:** `TestNewSellersLeaveAReserveForTheLargestRelay`. `test/faults/history/sellers-take-failover-reserve.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
