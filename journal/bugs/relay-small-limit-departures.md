# Three limits of a relay were not applied

**Found by:** a model testing access and bad input. The fourth item is by a model reading the code.

**How it showed:** One queue ticket admitted five viewers with an expired token. A connection's second request could stay incomplete for 30 s. `HEAD` of an invalid name got 200. A waiting viewer that would go to a CDN got no ticket.

**Cause:** Each check existed only on the neighbouring path.

**Fix:** A redeemed ticket excuses no token, every request has 5 s, `HEAD` validates the name, and the CDN's path uses the same refusal. Queue hints of 0.75 to 18.75 s were left: they are the documented 1 to 15 s with its jitter.

**Cost:** A viewer with an expired token that loses the response of its admission gets 401 at that relay.

**Tests:** `TestOnlyAWaitingViewerOutlivesItsToken`, `TestLaterRequestMustCompleteInTime`, `TestWaitingViewerOfACDNKeepsATicket`; `access/small-limit-departures.py`, 3 of 3.
