# Without the directory, late copies did not saturate the site's link

**Found by:** a model reading the code.

**How it showed:** With eight central relays and no hint, a tenth of each relay's copies lagged at a queue share of 0.8, and the link did not count as saturated. With hints it did.

**Cause:** `estimateSiteUse` compared one relay's late rate with the copies of the whole site, so the bound of a twentieth became two fifths.

**Fix:** The relay divides its late rate by its weight, as it does with its other rates. Its own share of late copies was not used: at a relay with few copies, one slow edge would exceed the bound.

**Tests:** `TestLateCopiesSaturateTheLinkWithAndWithoutAHint` fails without the fix.
