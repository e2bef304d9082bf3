# The reserve did not hold a cluster's only edge

**Found by:** a model testing the fixes.

**How it showed:** With two central relays of 40 Mbit/s and one edge of 100, the edge's loss left 58 of 148 viewers queued.

**Cause:** A single edge has the minimum reserve share, and the limit for a large edge applied only at the maximum share.

**Fix:** That limit also applies to an only edge beside central relays.

**Cost:** Such an edge admits only what the central relays' reserves hold. So does a large edge while its only peer is down.

**Tests:** `TestReserveHoldsAnEdgeWithMostOfTheRate` and `test/faults/history/only-edge-exceeds-reserve.py`.
