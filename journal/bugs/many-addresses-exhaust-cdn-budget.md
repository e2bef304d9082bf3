# Viewers at many addresses exhausted the CDN's budget

**Found by:** a model reviewing the fix of `viewer-exhausts-cdn-budget.md`.

**How it showed:** Without `relay.cdn_secret`, 40 addresses that each pulled two copies directly made most of the CDN's pulls fail at both sources.

**Cause:** An address that pulls no more than a cache does had the same priority as the CDN.

**Fix:** A relay whose budget runs low requests a nonce through the CDN. The address that delivers it has a larger burst than any other, so it is served first.
Priority by seniority was rejected: at an idle second source, the viewers come first. Requiring the secret would stop running CDNs.

**Open:** A CDN's addresses that never carry the relay's own request, such as those of distant caches without a shield, are not verified. They need the secret. No other fix is possible: such a cache and a viewer that pulls each segment once send the same requests, and a relay that refused neither would take its viewers' capacity. `TestUnverifiedAddressOfTheCDNKeepsItsBudget` is an expected failure.

**Cost:** One outbound request a second from a relay whose budget is half used. The CDN's burst is 25 s instead of 15.

**Tests:** `test/faults/access/cdn-budget-shared-with-many-addresses.py` failed without the fix. `TestManyAddressesCannotExhaustTheBudgetOfTheCDN` needs the new interface.
