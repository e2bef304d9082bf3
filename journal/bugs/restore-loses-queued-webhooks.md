# A restore lost undelivered webhook events

**Found by:** a model testing the operator's tools. It was a known limit. The faults of the cursors were found by reading.

**How it showed:** A show started and ended while the receiver answered 503. After a restore neither event came. A changed `url` dropped its pending events too, and two entries with one URL shared a cursor, so the faster one's delivery skipped the other's.

**Cause:** The queue was only in the replicas' state. A receiver's key was the hash of its URL, and a new key started at the queue's end.

**Fix:** Events that are still queued 0.5 s later enter the checkpoint, with the cursors, as batches that origins merge. A restore queues them under their original IDs, and sends them once it is confirmed. `startCounters` renumbers the cursors with the queue. A key that replaces another takes its cursor, and a repeated URL gets its own key. Saving every event was rejected: each origin would rewrite its checkpoint twice a second in plain use.

**Cost:** Optional fields in the checkpoint, the state and a command. While a receiver fails, the checkpoint changes up to twice a second, which outdates saved files. Events of the last second before the loss, or 6 s with a full queue, are saved nowhere; the shows that are open then are reported again.

**Tests:** `TestUndeliveredEventsOutlastRestores`, `TestChangedURLKeepsItsPendingEvents`, `TestEntriesWithOneURLHaveTheirOwnCursors`, each seen failing without its fix; `TestOnlyDelayedEventsEnterTheCheckpoint`; `operator/restore-loses-queued-webhooks.py`, 3 of 3.
