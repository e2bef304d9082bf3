# Two running replicas of three had no leader after a restart

**Found by:** the list of known bugs.

**How it showed:** With one replica down, a restart of another left it `discovering` until the first returned.

**Cause:** A replica takes its disk for possibly old at every start, and so needed both peers.

**Fix:** At an orderly stop it writes its incarnation vector and the ID of one peer that answers a last probe. A disk with that record is the final one of that process. Every later process needs that peer's answer, so if the peer has kept running and knows of no later incarnation, the disk is the latest, and that answer suffices. Letting either peer confirm it is unsafe: the replica could commit with one, and return on a backup to the other.

The first version took any peer that accepted an empty request. A model testing storage showed that one with a stalled disk does, and that two followers may never have exchanged their incarnations. The probe goes through the peer's Raft loop, and covers both.

After a crash no fix is possible from the replicas' disks. The disk of a crashed replica equals a backup of that moment, after which it may have committed with the replica that is down while the third was cut off. Electing then would lose entries with a single old disk.

**Cost:** A key in `raft.db`, which earlier releases ignore, and up to 0.3 s at a stop. No message has changed.

**Tests:** `TestReplicaRestartsWhileAnotherIsDown`, `TestStoppedReplicaRejoinsWithItsWitness`, `TestOldStopRecordDoesNotElectStalePeer`, `TestRandomStopsNeverLoseCommittedEntries`; `directory/restart-while-replica-is-down.py`, which fails without the fix. For the first version: `TestFollowerThatHasNotHeardTheOtherFindsAWitness`, `operator/stalled-replica-is-named-as-witness.py` and `operator/restart-after-leader-stop-has-no-witness.py`. Expected failure: `TestReplicaCrashesWhileAnotherIsDown`.
