# Newcomers waited at an edge that was cut off, while the cluster was idle

**Found by:** a model testing the core.

**How it showed:** One of three edges lost the site. The 6 of 18 clients that tried it first were queued there for the whole cut.

**Cause:** A relay without sources queued every newcomer, as is right in a cut of the site. A queued client retries only at that relay.

**Fix:** Unless its witnesses share the fault, it answers `unavailable`, and the client tries its next entry relay. A viewer that it can send to a CDN still goes there.

**Cost:** None.

**Tests:** `TestRelayThatAloneIsCutOffQueuesNobody` and `test/faults/history/newcomers-wait-at-cut-off-edge.py`.
