# An encoder that stops during a reopening loses its backlog (open)

**Found by:** a model testing the ingest fixes.

**How it showed:** An encoder outgrew its declaration while the directory was paused, and ended 2 s before it returned. 198 of 360 pictures were stored; release 547cd82 stores 228. Nothing was confirmed to the encoder.

**Cause:** `grantTimeout` (0.5 s) also applies to the later epochs of an input.

**Fix:** None. Two were rejected by reading. A longer timeout lets a closed connection supersede the next one. With `continues`, an origin refuses the epoch only once the next connection has attached; if that one waits for the directory too and gets the lower epoch, it can still be superseded. A fix needs an epoch that is stored without fencing lower ones.

**Cost:** The media since the start of the reopening is not stored.

**Tests:** `ingest/encoder-end-during-reopen.py`, an expected failure.
