# Recovering the directory, and deleting recordings

**Problem.** A lost directory majority lost epochs, revocations and the policy, and nothing could delete a seller's recordings.
Both need the same thing: a decision of the directory that outlives it, on the origins' disks.

Rejected options were compared by reasoning, not built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Source of a restore | Periodic backups, or the surviving replica: either can lack the latest revocation | A checkpoint on every origin, sent with heartbeats |
| Epochs | The origins' highest stored epochs, as first planned: scans every index, and misses grants that are still queued | A bound in the checkpoint, raised every 1,000 epochs, plus a margin of 100,000 |
| Cluster ID | A new key file, which needs an upgrade step | The random suffix that the authority's name already had |
| Erasure | Rewrite log files: one seller's hour touches every file of that hour | Punch holes in place. `BenchmarkErase`: 0.42, 0.52 and 0.75 s for one of 100 streams in 1 GB |
| Progress of an erasure | A marker file, which a partly copied disk can have without the erasure | A record's first 8 bytes are zeroed last |
| Which frames | Only those in the index: it drops the earlier frame of a record that was written twice | Also walk the frame headers of each affected file and its predecessor |

**Wrong guesses.**

- A peer's answer was first enough for a restarted origin to serve replay. The test restarted both halls from old disks before the directory had a leader: they
  confirmed each other and served the deleted recording. Now only a confirmed peer confirms. The cost is no replay after both halls restart during a directory outage.
- Tokens, revisions and the Raft position first rose with the number of restores. A restore from a stale file, followed by a correct one, would then reuse
  them, and nodes ignore a directory whose revision is below theirs. They now derive from the checkpoint's version.
