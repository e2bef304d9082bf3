# One viewer exhausted the CDN's budget for a stream

**Found by:** a model testing access control.

**How it showed:** 200 `HEAD` requests a second, sent directly to the CDN's relays, made 23 to 28 of the CDN's 30 pulls fail.

**Cause:** All bearers of a CDN URL shared one budget. A `HEAD` was charged for its body. Refusals were charged too, and a viewer can cause those through the CDN.

**Fix:** Only what is sent is charged, and no refusal. An address that requests over three copies may use only half of the burst, so other addresses go first. A viewer that pulls no more than a cache does cannot be told from one by its requests, so `relay.cdn_secret` lets a relay refuse everyone but the CDN. It cannot be required by default, since running CDNs do not send it.

**Cost:** 8 KiB for each stream that a CDN pulls. A new setting. Speed not measured.

**Tests:** `TestHeadIsNotChargedForTheBody`, `TestOneAddressCannotExhaustTheBudgetOfTheCDN` and `TestRefusalsAreNotChargedToTheCDN` failed without the fix. `TestPullNeedsTheSecretOfTheCDN`; `test/faults/access/cdn-budget-shared-with-viewers.py`.
