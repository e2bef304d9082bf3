# A restore lost the end of a show that had just ended

**Found by:** the list of known bugs.

**How it showed:** The replicas lost their disks while the first request with `stream.ended` failed. The event never came.

**Cause:** An event enters the checkpoint after 0.5 s, or 6 s with a full queue. An origin forgot a broadcast as soon as any directory had answered a report without it, so the restored one heard of the show from neither source. A show that waited out a long `show_window`, and one that began just before the loss and ended in the outage, were forgotten likewise.

**Fix:** An origin repeats each broadcast that has gone off air until the leader answers that its show's end is delivered or in the checkpoint. A restored directory ends those shows, also one that precedes the show on air. Saving each event at once was rejected again: it only shortens the interval.

**Cost:** An optional field of the heartbeat's reply. The events are new ones, with new IDs, and a show whose end was delivered within the last heartbeat gets them too. A `stream.unhealthy` or `stream.recovered` of the last second is replaced by the show's present state. One hall of the shard must keep running.

**Tests:** `TestOriginKeepsEndedShowsWhileTheyArePending`, `TestStreamIsPendingUntilItsEndIsSavedOrDelivered`, `TestRestoreEndsTheShowBeforeTheOneOnAir`; `operator/restore-loses-last-webhooks.py`, which failed 1 of 3 without the fix, since the other hall's report can lag, and passes 3 of 3.
