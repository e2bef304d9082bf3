# A reconnect at higher bitrates queues admitted viewers (partly fixed)

**Found by:** a model testing outages; also a known issue.

**How it showed:** A publisher was killed in a full cluster and returned at twice the bitrates. 12 of its 32 viewers were queued.

**Cause:** The viewers' headroom was not checked for an interrupted stream, and a new leader stated none.

**Fix:** It is checked for a seller that can start low, and in the first 4 s of an interruption, when the earlier broadcaster may be failing over. A new leader grants no increase until the relays have reported.
Where viewers must be queued, the session record and the stream's events name the highest bitrate that fits.

**Still open:** the seller offers only video that does not fit. Its viewers then need more than the links have, so some must go without. Refusing the seller would leave all of them without video. Each relay keeps as many as fit. A stock encoder has no channel for the warning.

**Cost:** Such a reconnect waits until the interruption has lasted 4 s. Speed not measured.

**Tests:** `TestReconnectExceedsViewerHeadroomOnlyWithoutAlternative`, `TestNewLeaderGrantsNoHeadroomBeforeTheRelaysReport`. `test/faults/outages/higher-bitrate-reconnect-queues-viewers.py` shows the open case, and `higher-bitrate-reconnect-warns.py` beside it the warning.
