# The publisher broke the gateway's limit of 6 s after a stall

**Found by:** a model testing ingest.

**How it showed:** An encoder that was silent for 6 s, or a file publisher that was paused for 8 s, was ended with `bad_request`, with about half of its pictures stored.

**Cause:** The gateway counts the lead from each connection's start, and the publisher did not count it at all.

**Fix:** Each connection counts its lead as the gateway does, and names a segment in `skipped` if it would start 5 s ahead. A paused file continues where it was instead of catching up.

**Cost:** A Go client that writes faster than real time gets its excess stored without being shown, instead of `bad_request`.

**Tests:** `TestBurstAboveTheGatewaysLimitIsStoredInsteadOfSentLive`; `ingest/stalled-encoder-ended.py` and `paused-file-publisher.py`, 3 of 3 each.
