# Viewers that were offline for under 10 s lost their capacity to the queue

**Found by:** a model testing the core, twice.

**How it showed:** With a standing queue, 14 of 23 viewers stayed queued after 9 s offline, and 83 of a whole cluster's 131 after 9.5 s.

**Cause:** Released capacity was withheld only above 8% of the link, and for 3 s after a close that comes 4 to 5 s into the outage.

**Fix:** The rate of every native viewer that is closed as unreachable is withheld for 8 s. For HLS, see `offline-hls-players-lose-to-queue.md`.

**Cost:** In a full cluster, the capacity of a viewer that disappears without closing its connection is unused for 8 s more.

**Tests:** `TestCapacityOfUnreachableViewerIsWithheldFromNewcomers`. `test/faults/history/offline-viewers-lose-to-queue.py` and `mass-offline-hold-ends-early.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
