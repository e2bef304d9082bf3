# A cue's retry got 409, and the cue was dropped

**Found by:** a model testing ingest.

**How it showed:** A retry that arrived before the first request's cancellation waited for 6 s, and got 409 for a live stream.

**Cause:** Both requests shared one posted cue, and the first to leave withdrew it.

**Fix:** The cue counts its waiters, and only the last withdraws it.

**Cost:** None.

**Tests:** `TestCueStaysWhileItsRetryWaits`; `ingest/cue-retry-gets-409.py`, 3 of 3.
