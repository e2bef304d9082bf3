# An end was lost if the gateway failed just before it

**Found by:** a model testing the clients.

**How it showed:** Viewers got the end after 33 s.

**Cause:** The publisher gave up after 500 ms, and took any failure after `End` for a delivery.

**Fix:** It resumes and repeats the end until a gateway closes the connection in order. For a gateway that reaches no hall, see [end-at-cut-off-gateway.md](end-at-cut-off-gateway.md).

**Cost:** `Close` takes up to 5 s without a gateway.

**Tests:** `TestEndIsRepeatedAtAnotherGateway`. `history/end-lost-at-paused-gateway.py` failed before the fix, and passed 3 of 3 runs with it.
