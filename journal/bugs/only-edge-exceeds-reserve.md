# The reserve does not hold a cluster's only edge (open)

**Found by:** a model testing the fixes.

**How it showed:** With two central relays of 40 Mbit/s and one edge of 100, the edge's loss left 58 of 148 viewers queued.

**Cause:** A single edge has the minimum reserve share, and the limit for a large edge applies only at the maximum share.

**Fix:** None. Applying that limit to an only edge passed the case, and was undone. Beside small central relays the edge then admitted a single viewer, so `history/offline-viewers-lose-to-queue.py` and `hls/offline-players-lose-to-queue.py` could not run. An edge that admits almost nobody is worse than one whose loss queues viewers.

**Cost:** None.

**Tests:** `test/faults/history/only-edge-exceeds-reserve.py`, an expected failure.
