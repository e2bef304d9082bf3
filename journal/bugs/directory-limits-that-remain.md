# Known limits of the directory that hold or remain

**Found by:** the list of known bugs.

**How it showed:** 

| Limit | Result |
| --- | --- |
| A publisher resumes an epoch after its show has timed out | Holds. On real processes the events were `started 1, unhealthy, ended 1, started 1`, and the recording had show 1 |
| An earlier replica exits on an unknown field | Holds. Replicas of 547cd82 were replaced one at a time, with six kinds of change from both CLIs after each step; all exited with 0 |
| Of three replicas, one that restarts while another is down stays gated | Fixed for an orderly stop; see `restart-while-replica-is-down.md`. After a crash its disk may be old with no local sign, and the two could elect a leader that lacks committed entries |
| A sync that stalls for 1 s causes an election | Intended: that leader can commit nothing |
| With the directory down, a change of ladder pauses the stream, and restarted halls refuse replay | Open. An epoch that a gateway numbered itself could repeat one that the directory has granted, and two old disks cannot know of a deletion |
| `stream.ended` precedes a backfill | Open: 6 to 9 of 20 segments were stored at the event. It is promised within 3 s of the end and before the next show's events, and a backfill takes minutes or never completes, so only another type of event can report a whole recording |
| `stream end --revoke` misses an unused token from a clock that is ahead | No fix is possible. A token that a clock 30 s ahead signed just before the revocation has the same bytes as one that a right clock signs 30 s after it, which must be valid. Refusing it only until its `iat` would pass the script, and leave the bug |
| A node that is cut off from the directory trusts a revoked node | Fixed; see `cut-off-node-trusts-revoked-node.md` |
| An edge's files forge tickets | Open. Every relay must accept another's tickets without the directory, so any relay's files can issue them; a key for each relay would only name the issuer |
| A restore from a backup older than `trust retire-certificates` accepts the shared certificates | Fixed; see `restore-undoes-retirement.md` |
| A replica's replacement at a new address stays `discovering` until both peers have restarted | Intended: replicas answer only the addresses of their own settings. On real processes it caught up within 2 s of the second restart. The manual now gives that order |
| A cloud relay that an operator starts exits for lack of a launch token | Intended with `keys/cloud`, which must permit nothing. On real processes one with `keys/relay` beside `keys/admin` registered. The manual now says so |
| While every provider call fails, barred records fill the quota and launches stop | Holds by reading; not run again. A failed launch may have started an instance, so it counts until its termination succeeds. Launches resumed 4 s after the recovery |

**Cause:** See the table.

**Fix:** None.

**Cost:** None.

**Tests:** `TestEventsNameTheShowThatIsStored`, `TestEpochsRiseThroughReplicaFaults`, `TestRestoreLearnsOfRetiredCertificatesFromAnEdge`. Expected failures: `internal/directory/knownissues_test.go`, `directory/ended-precedes-backfill.py`, `directory/no-replay-without-directory.py` and `access/unused-token-escapes-revocation.py`.
