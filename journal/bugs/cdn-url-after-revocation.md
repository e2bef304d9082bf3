# After a revocation, a new source refused the CDN's URLs

**Found by:** models testing access control and HLS.

**How it showed:** After an unrelated node was revoked, a restart of the CDN's source or a failover gave its whole audience 401.

**Cause:** A CDN's ticket outlasted its key only in the memory of a relay that had seen it.

**Fix:** The directory counts the revocations during each open show. A relay that is shown a CDN ticket which it cannot verify answers 503, and its next heartbeat asks for those shows' tickets. A key that revocations keep was rejected: a stolen node could sign the URLs of all later shows. Sending the list to every relay was rejected for its size.

**Cost:** The first such pull at a relay gets 503 until a heartbeat, about 1 s, and needs the directory. It needs state version 3. Not covered: a URL that is issued within about 2 s of a revocation, for a show whose start is committed after that revocation.

**Tests:** `TestReplacedKeyIsValidOnlyForTheCDNTicketsOfOpenShows`, which needs the new interface. `test/faults/access/cdn-failover-after-revocation.py` and `test/faults/hls/cdn-url-after-revocation.py` passed 3 of 3.
