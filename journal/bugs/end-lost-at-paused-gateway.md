# An end was lost if the gateway failed just before it

**Found by:** a model testing the clients.

**How it showed:** Viewers got the end after 33 s.

**Cause:** The publisher gave up after 500 ms, and took any failure after `End` for a delivery.

**Fix:** It resumes and repeats the end until a gateway closes the connection in order. No hall confirms an end, so a gateway that closes without reaching a hall, or dies within a round trip of the record, can still lose it.

**Cost:** `Close` takes up to 5 s without a gateway. If only the close is lost, the resume puts the epoch on air again until the second end.

**Tests:** `TestEndIsRepeatedAtAnotherGateway`. `history/end-lost-at-paused-gateway.py` failed before the fix, and passed 3 of 3 runs with it.
