# `vokalo publish` exited with 0 after it had lost segments

**Found by:** a model testing ingest.

**How it showed:** After an outage of both halls, the exit status was 0 with 3,450 of 3,750, or 210 of 390, pictures stored.

**Cause:** `Publisher.Close` counted only the losses after it was called, and `encoder.Publish` returned only the last epoch's result.

**Fix:** `Close` counts every loss. `Publish` waits for the backfills of earlier epochs and reports their losses, as does `--rtmp-listen` at its end. A file waits while the resend buffer is nearly full, so the outage of 100 s loses nothing.

**Cost:** `Publisher.Close` returns an error for a loss at any time in the broadcast.

**Tests:** `TestIncompleteRecordingIsAnError`, `TestFileWaitsWhileTheResendBufferIsFull`; `ingest/publish-exits-0-after-loss.py`, 3 of 3 with each trigger.
