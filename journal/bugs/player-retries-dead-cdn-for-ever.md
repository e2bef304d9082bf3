# A viewer with an expired token retried a dead CDN without a limit

**Found by:** a model reading the player.

**How it showed:** In a unit test the viewer alternated between the CDN and a relay's 401, and never reported an error.

**Cause:** The fallback to the previous CDN URL had no limit.

**Fix:** It ends after 75 attempts of 8 s without a record, and the refusal is handled as usual.

**Cost:** Such a viewer does not resume by itself if the CDN returns after 10 minutes.

**Tests:** `web/test/viewer.test.mjs`.
