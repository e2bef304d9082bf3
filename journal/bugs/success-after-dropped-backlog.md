# A POST got 204 although media was dropped while it waited for its epoch

**Found by:** a model testing ingest.

**How it showed:** With a shard that was full for 5 s, or a directory paused for 3 s, a POST got 204 and `vokalo publish --input -` exited with 0. The halls had 600 to 720 of 900 pictures. A reopen that took over 2 s lost frames in the same way.

**Cause:** The broadcaster kept 2 s while no epoch was open, and only logged what it dropped.

**Fix:** An input that is confirmed, and any input at a reopen, keeps 60 s or 32 MiB. Segments over 2 s old are stored without being shown. At the limit an input that leads real time waits; any other drops its oldest segments, and `storageLedger` turns that into the error. Blocking every input was rejected: a live encoder would stay late by the wait, and its departure would go unnoticed. An RTMP broadcast still starts at its first admission, since nothing is confirmed to it.

**Cost:** Up to 32 MiB for each waiting input, and the resends of that backlog. Not measured.

**Tests:** `TestQueuedInputThatIsConfirmedIsStoredWhole`, `TestSlowReopenLosesNothing`, `TestIncompleteRecordingIsAnError`; `ingest/post-204-after-dropped-media.py`, 3 of 3 with each trigger.
