# A restore repeats event IDs, and omits the end of a show

**Found by:** a model testing the directory, by reading.

**How it showed:** Event numbers restarted at 0. A show that ends while the directory's disks are lost gets no `stream.ended`.

**Cause:** The checkpoint has no events and no open shows.

**Fix:** Each restore has its own range of event numbers. The missing end is open. Putting open shows in the checkpoint would make every start and end a write at every origin, and outdate every saved file at once. Using the origins' recent ends would repeat ends that were already delivered, and miss timeouts. Neither was built.

**Cost:** Event numbers are large after a restore.

**Tests:** `TestEventNumbersRiseThroughRestore`. Seen failing without the fix. `directory/restore-omits-show-end.py` shows the open part (1 of 1; its control passes).
