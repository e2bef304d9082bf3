# A relay reset the RTMP connections that were opened during its pause

**Found by:** a model testing the ingest fixes.

**How it showed:** ffmpeg connected to a relay that was stopped for 3.5 s, was reset, and exited.

**Cause:** The time in the backlog of the listener counted towards `intake.MaxWait`, which assumes a client that retries.

**Fix:** For RTMP and RTMPS only the time in the queue of the dispatcher counts. The budget applies as before, and closed connections are still dropped.

**Cost:** Not measured. `access/rtmp-flood-starves-viewers.py` passes.

**Tests:** `TestEncoderDoesNotExpireInTheListenerBacklog`; `ingest/rtmp-reset-after-relay-pause.py`, 3 of 3.
