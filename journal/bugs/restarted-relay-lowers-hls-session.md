# A relay that had just restarted lowered an upgraded HLS session

**Found by:** the deterministic simulation, seed 58, after an unrelated change had shifted its timing.

**How it showed:** `forced_downgrade`: a player failed over to a relay 0.2 s after that one's start, and got the rendition that it had joined with.

**Cause:** A ticket does not record an upgrade. A relay infers it from the directory's hints, and served from its cached view before the first one.

**Fix:** Until that hint, for at most 5 s, the playlists of a lowered session that began before the relay's start get 503, so the player retries or takes another holder.
Assuming an upgrade was rejected: the next holder would lower a session that had none.

A relay that restarted while the directory was down still lowered such a session after those 5 s. It now saves the time of the latest upgrade, and uses that until its first hint.

**Open:** A relay that was down during the upgrade, and starts while the directory is down, cannot know of it. Its sources could tell an edge, but a central relay pulls from origins, which get no hints.

**Cost:** A retry for such a player, and a synced write of `upgraded-before.v1` at most once a second while sessions are upgraded. Speed not measured.

**Tests:** `TestRelayThatHasJustStartedDoesNotLowerAnUpgradedSession` and seed 58 failed without the fix. `test/faults/hls/restart-without-directory-lowers-session.py` failed without the saved time, and is expected to fail with `TRIGGER=down`.
