# A restore from a backup lowered the revision and the revocations

**Found by:** a model testing the operator's tools.

**How it showed:** Running relays ignored a later `node revoke`. If the backup predated an earlier restore, they never joined.

**Cause:** The counters came only from the checkpoint, and relays ignore lower ones.

**Fix:** Before it gives any view, the directory moves its revisions and tokens above the range of any node's view, and its epochs by a million. It takes the highest ticket generation, and the revocations that central relays and origins know; an edge could revoke others. Nodes merge revocations whatever their generation. Counters from the wall clock were rejected. A relay that is cut off for that whole stage, and has a later view, needs a restart.

**Cost:** A new command, and optional fields of the heartbeat.

**Tests:** `TestRestoreFromBackupContinuesAboveWhatRelaysKnow`, `TestEveryRevocationApplies`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/revocation-ignored-after-restore.py`, `operator/relays-reject-second-restore.py`.
