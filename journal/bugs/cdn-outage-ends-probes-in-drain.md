# One failed probe ended a draining source's probes

**Found by:** a model testing clients.

**How it showed:** After the handoff, the CDN refused connections for 2.5 s. When the other source was killed later, the draining one kept refusing, and the CDN's audience got no segment in 15 s.

**Cause:** A probe without an answer was inconclusive for the rest of the drain, while the earlier proof of another source stood.

**Fix:** A relay that refuses pulls because of another source repeats its probe whatever the last result, also if its proof came from pulls. One that never reaches the CDN still cannot tell.

**Cost:** Such a relay makes one attempt a second for each stream until its seal.

**Tests:** `TestDrainingSourceProbesOnAfterTheCDNWasUnreachable` and `test/faults/hls/cdn-outage-ends-probes-in-drain.py` failed without the fix.
