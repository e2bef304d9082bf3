# A drain did not wait for the backlog of an encoder that had left

**Found by:** a model testing outages.

**How it showed:** After a site cut of 30 s, the edge sealed in 1.6 s with about half of 1,200 frames stored.

**Cause:** The encoder's ledger entry was released with its connection, while its publisher continued in the background.

**Fix:** The entry is released when the input's last publisher has finished. That also keeps a relay from sealing within a stop window. The simulator's record keeps a backfilling broadcaster attached, so that the judge decides promise 5 for it (`TestDrainHandsOffBackfills`).

**Cost:** A drain, or SIGTERM, waits for the stop window (12 s) after an encoder has stopped, and for its backlog.

**Tests:** `TestEncoderIsReleasedOnlyAfterItsPublisher`; `outages/drain-loses-rtmp-backlog.py`, 3 of 3 with a drain and with SIGTERM.
