# Known limits of the directory that hold or remain

**Found by:** the list of known bugs.

**How it showed:** 

| Limit | Result |
| --- | --- |
| A publisher resumes an epoch after its show has timed out | Holds. On real processes the events were `started 1, unhealthy, ended 1, started 1`, and the recording had show 1 |
| An earlier replica exits on an unknown field | Holds. Replicas of 547cd82 were replaced one at a time, with six kinds of change from both CLIs after each step; all exited with 0 |
| Of three replicas, one that restarts while another is down stays gated | No fix is possible: its disk may be old with no local sign, and the two could elect a leader that lacks committed entries |
| A sync that stalls for 1 s causes an election | Intended: that leader can commit nothing |
| With the directory down, a change of ladder pauses the stream, and restarted halls refuse replay | Not tried. A new epoch needs a commit, and two old disks cannot know of a deletion |
| `stream.ended` precedes a backfill | Not tried. The event is promised within 3 s of the end, and a backfill takes minutes or never completes |
| The status counts a frozen relay's viewers twice | Not tried. Reports have counts and no identities. Viewers leave after 1.5 s, and the report is dropped after 1.75 s |

**Cause:** See the table.

**Fix:** None.

**Cost:** None.

**Tests:** `TestEventsNameTheShowThatIsStored`, `TestEpochsRiseThroughReplicaFaults`.
