# An expired token ended a show at its next reopening

**Found by:** a model that listed the known bugs.

**How it showed:** An RTMP encoder changed its resolution after its token had expired, and was disconnected. A higher bitrate did the same, and a change of ladder was refused.

**Cause:** A resume needs only its ticket, but the gateway and the directory checked the token for each new epoch.

**Fix:** The request for a grant carries the previous one. The directory ignores the expiry if the origins report exactly that epoch, and still checks the token's signature, stream and revocation. The new grant states the token's bitrate and lets a gateway accept the token for 10 minutes, so it cannot start a show later. The first version required that report, so a tester's reopening during an outage of both halls never got a grant: restarted halls do not report a suspended epoch. Without any report, an open show now suffices, unless the stream has had a later grant. An encoder that reconnects still needs a valid token.

**Cost:** One more header, two optional claims in a grant, and one more signature check for a reopening. A gateway or leader of 547cd82 ignores them, and refuses as before.

**Tests:** `TestOnlyTheBroadcasterOnAirReopensWithAnExpiredToken`, `TestOpenShowReopensWithAnExpiredTokenWhileNoOriginReportsIt`, `ingest/expired-token-reopening-in-outage.py`, `TestGrantExtendsAnExpiredTokenWithinItsLimits`. `ingest/expired-token-at-reopening.py` now also requires the last picture to be stored; it failed without the fix, and passed 3 of 3.
