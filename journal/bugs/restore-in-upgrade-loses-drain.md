# A restore between the upgrades of two origins lost a drain

**Found by:** a model testing the directory.

**How it showed:** With one origin still on 547cd82, a confirmed `node drain` was undone by a restore: the relay was `active` again.

**Cause:** An origin of 547cd82 drops the operator's drains and the saved webhook events from its checkpoint. The merge took both from the first checkpoint of the highest version, which could be that one.

**Fix:** If the latest checkpoint lacks these fields, they come from the latest that has them.

**Cost:** If every upgraded origin is behind, the drains are those of its version. Before the first origin is upgraded, none stores them.

**Tests:** `TestMergedCheckpointHasWhatAnEarlierReleaseDropped` and `operator/restore-in-upgrade-loses-drain.py`.
