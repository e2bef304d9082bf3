# Unread responses took every descriptor

**Found by:** a model testing access and bad input.

**How it showed:** Connections that granted no window for their 401 used all 2,048 descriptors, and a resume was reset.

**Cause:** A connection with a response was in no bounded set, `Respond` had no deadline, and a sweep reset only one stream.

**Fix:** A connection that waits for its client to read counts as idle, unless it has a session, a live stream or a handler with its own deadline. Its responses end after 30 s, whatever their progress. A request that waits for the relay is not counted, so a burst of resumes cannot evict itself.

**Cost:** Not measured. The sweep reads each connection's exchanges.

**Tests:** `TestUnreadResponsesCountAsIdleConnections`, `TestResponsesEndAfterWriteTimeoutInSpiteOfProgress`; `access/http2-unread-responses-hold-descriptors.py`, 3 of 3.
