# A restore between the upgrades of two origins lost a drain, or revoked a new stream key

**Found by:** a model testing the operator's tools.

**How it showed:** With one origin still on 547cd82, the upgraded one was paused for one change, and a restore then undid a confirmed drain. Without any pause, a stream key that was issued after the upgrade got 401 after the restore.

**Cause:** Only `vokalo checkpoint` kept the fields that 547cd82 drops. An origin that took its old peer's later checkpoint lost them. And a revocation from the future, which the upgrade lowers, stayed in the old origin's
checkpoint, and won if that was named first.

**Fix:** Every merge takes those fields from the checkpoint that has the latest, and records their version. At equal versions the lowered revocation wins.
If only the old origin has the latest version, the higher revocation stays, since it may hide a later one. The restored directory lowers it to the time of the restore, and the seller needs a new key.

**Cost:** One optional field in the checkpoint.

**Tests:** `TestLaterCheckpointOfAnEarlierReleaseKeepsTheDrains` and `TestLoweredRevocationOutranksThatOfAnEarlierRelease` failed without the fix. `operator/old-peer-checkpoint-replaces-drains.py` and `operator/restore-in-upgrade-revokes-stream-key.py`.
