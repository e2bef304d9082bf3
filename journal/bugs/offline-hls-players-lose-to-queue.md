# HLS players that were offline for 8 s lost their capacity to the queue

**Found by:** a model testing the core, as a lead.

**How it showed:** With a standing queue at a full edge, 9 of 11 players got no segment in the 5 s after their return.

**Cause:** A reservation that was released after 4 s of silence went to the queue at once. Only native viewers had a hold.

**Fix:** The rate of a player that stops its requests without cancelling one is withheld from newcomers for 8 s, as for a native viewer.

**Cost:** In a full cluster, the capacity of a player that leaves between two requests, or moves to another relay, is unused for 8 s more.

**Tests:** `TestCapacityOfASilentPlayerIsWithheldFromNewcomers` and `test/faults/hls/offline-players-lose-to-queue.py` failed without the fix. The script passed 3 of 3.
