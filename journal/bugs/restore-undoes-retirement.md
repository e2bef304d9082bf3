# A restore from an old backup accepted the shared certificates again

**Found by:** the list of known bugs.

**How it showed:** With the disks of every node lost, a directory that was restored from a backup older than `trust retire-certificates` accepted them.

**Cause:** Only the directory's state, the checkpoint and the nodes' views had the retirement.

**Fix:** Both `trust retire-` commands add a comment to `grant.pub` in the admin's and the replicas' keys. `vokalo checkpoint` adds those retirements to its file, and a leader commits those of its own keys before it answers a node. Retiring at every restore was rejected: it would lock out the running relays of a cluster that is being upgraded.

**Cost:** The commands write to `--keys`. A retirement through the admin API alone is not recorded there, nor is `node revoke`.

**Tests:** `TestKeysOfReplicasRecordRetirements` and `TestRetirementOutlastsTheLossOfEveryDisk`. The latter had only called the admin API, and left no file that differed from those of a cluster without the retirement; it now also does what the command does to the keys.
