# Vouchers were not passed on with a private certificate authority

**Found by:** a model testing the latest fixes.

**How it showed:** After the revocation of its first holder, a stock player's second failover got 401.

**Cause:** The requests to the other holders verified their public certificates against the system's roots.

**Fix:** They use `Keys.NewPublicClientConfig`, which also accepts a relay's cluster certificate.

**Cost:** Requests to the CDN use it too, and so HTTP/1.1.

**Tests:** `hls/second-failover-with-private-authority.py`.
