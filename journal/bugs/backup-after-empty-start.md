# An old backup served deleted recordings if both halls had run empty

**Found by:** a model testing the operator's tools.

**How it showed:** Both halls lost their disks and were started empty. A backup that was over 10,000 deletions old was then restored, and replay served a deleted recording.

**Cause:** Two empty halls cleared their span of omitted deletions, and so told the restored hall that they knew every deletion.

**Fix:** They keep the span as `waived_version`. It counts as omitted again towards another disk and in `vokalo checkpoint`. The hall that did not get the backup refuses replay too, since it copies the backup's records.
The directory has since stopped pruning; see `old-backups-refuse-replay.md`.

**Cost:** One field in the checkpoint and the status, which 547cd82 ignores. Halls that cleared the span under 547cd82 have no record of it.

**Tests:** `TestBackupIsNotServedAfterBothHallsRanEmpty` failed without the fix. `test/faults/operator/backup-after-empty-start-serves-deleted.py`. With the fix, each script passed 3 of 3 runs.
