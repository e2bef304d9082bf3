# The CDN's draining last source refused every pull after a pause

**Found by:** a model testing the clients.

**How it showed:** After a pause of 2 s, the draining last source refused all pulls and sealed. So did the second of two sources that were drained 1 s apart. 547cd82 passed both.

**Cause:** A CDN session that had not listed anything counted as proof of another source. A pause, a lost upstream and a next show each replace the session, and a probe creates one. The replacement also released the entry that prevents the seal. By reading, any viewer could give the same proof by requesting a future segment.

**Fix:** A new session proves nothing, and serves until its own probe succeeds. The seal stays prevented for 12 s between two sessions, and after a relay has answered a probe. A later segment counts only if the probe is inconclusive, and within 6 s of the first refusal.

**Cost:** A draining relay that the CDN fails over to serves it until its probe returns, about 1 s. A seal can come 12 s later.

**Tests:** `TestDrainingLastSourceServesTheCDNAfterAPause`, `TestRelayThatAnsweredAProbeServesTheCDNInItsOwnDrain` and `TestRequestForALaterSegmentIsNoProofOfAnotherSource` failed without the fix. `test/faults/hls/cdn-last-source-paused-in-drain.py` and `cdn-sources-drained-in-turn.py`.
