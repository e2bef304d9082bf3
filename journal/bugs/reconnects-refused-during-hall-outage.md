# Closed connections of an encoder excluded its live one

**Found by:** a model testing the ingest fixes.

**How it showed:** With one hall down, the 33rd consecutive connection of one encoder was refused.

**Cause:** The limit of 32 included closed connections whose media waited for acknowledgements.

**Fix:** The limit of 32 counts open connections. A limit of 256 includes the closed ones, which is above one reconnection a second for the default stop window and acknowledgement timeout.

**Cost:** A stream can hold 256 resend buffers at a relay instead of 32. Not measured.

**Tests:** `TestOnlyOpenConnectionsCountTowardsTheStreamLimit` checks the limit of open connections; `ingest/reconnects-refused-during-hall-outage.py`, which shows the bug, passes 3 of 3.
