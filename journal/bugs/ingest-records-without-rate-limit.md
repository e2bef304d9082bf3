# Records without media had no rate limit

**Found by:** a model testing access.

**How it showed:** A broadcast of 64 kbit/s sent 24 Mbit/s of pending records, and the relay handed off other viewers.

**Cause:** Only live and requested media was charged.

**Fix:** Pending, unknown and unrequested records, and bytes after a chunk, share a token bucket. Exceeding it is a `bad_request`.

**Cost:** A new limit of the protocol, far above what the clients send.

**Tests:** `TestFloodOfRecordsWithoutMediaEndsTheBroadcast`.
