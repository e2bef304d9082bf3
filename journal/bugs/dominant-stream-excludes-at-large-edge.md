# A sale locked other streams out of a limited edge

**Found by:** a model testing the fixes.

**How it showed:** With edges of 200 and 20 Mbit/s full of a sale, 10 of 12 viewers of 64 kbit/s streams stayed queued.

**Cause:** The limit of a large edge was the same for every stream, so the sale took all of it.

**Fix:** Other streams may exceed it by their 1% of the link, and by at most a tenth of the limit.

**Cost:** That tenth comes from the quarter of slack in the others' reserves.

**Tests:** `TestDominantStreamDoesNotLockOthersOutOfALimitedEdge` and `test/faults/history/dominant-stream-excludes-at-large-edge.py`.
