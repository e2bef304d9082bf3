# Halls restored from old backups refused replay

**Found by:** a model testing the operator's tools.

**How it showed:** Both halls were restored from a backup that was 10,050 deletions old. Replay of a recording that had never been deleted was refused for good, and the documented last resort served deleted ones.

**Cause:** The directory pruned all but the latest 10,000 deletions, so with both disks lost no node had the others.

**Fix:** The leader no longer prunes. A whole checkpoint would then outgrow the 32 MiB of a reply, so it has the latest 10,000 and states what it omits, as before. An origin reports the versions that it lacks, and gets
them in pages, newest first. A page names its own versions, so a late or repeated one is harmless. Origins of earlier releases get all deletions at once. Replicas still apply the pruning in an earlier leader's log.
What 547cd82 has already pruned exists only at the origins; restoring the directory from `vokalo checkpoint` brings it back.

**Cost:** The directory's state and snapshots grow with every deleted stream name, as they do with every revoked one; not measured. Three optional fields in heartbeats and checkpoints, and no new command.

**Tests:** `test/faults/operator/old-backups-refuse-replay.py` failed without the fix. `TestOldBackupGetsEveryDeletionInPages` and `TestOmittedAndWaivedDeletionsComeInPages` cover the pages, and
`backup-after-empty-start-serves-deleted.py` with `TRIGGER=pages` a deletion in one. That script's default and `origin-rollback-forgets-deletions.py` need pruning, so they now start with replicas of 547cd82.
