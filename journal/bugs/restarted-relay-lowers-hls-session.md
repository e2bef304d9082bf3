# A relay that had just restarted lowered an upgraded HLS session

**Found by:** the deterministic simulation, seed 58, after an unrelated change had shifted its timing.

**How it showed:** `forced_downgrade`: a player failed over to a relay 0.2 s after that one's start, and got the rendition that it had joined with.

**Cause:** A ticket does not record an upgrade. A relay infers it from the directory's hints, and served from its cached view before the first one.

**Fix:** Until that hint, for at most 5 s, the playlists of a lowered session that began before the relay's start get 503, so the player retries or takes another holder.
Assuming an upgrade was rejected: the next holder would lower a session that had none.

**Open:** A relay that restarts while the directory is down still lowers such a session after those 5 s.

**Cost:** A retry for such a player. Speed not measured.

**Tests:** `TestRelayThatHasJustStartedDoesNotLowerAnUpgradedSession` and seed 58 failed without the fix.
