# Gateway guards

Each guard was removed by itself, with `go test -overlay`, and the named tests in `internal/relay/gateway` were run.

| Guard | Removed by | Fails |
| --- | --- | --- |
| Wait for the second hall | `recordStored` acks on the first report | `TestAckWaitsForSecondHall` ("4 segments are acknowledged, expected only the 1 from before hall b stopped"), `TestAcksNeedBothHallsAndCatchUpInSimulation` (seed 0) |
| A hall's report is void when its link drops | `resetHall` keeps the reports | `TestAcksNeedBothHallsAndCatchUpInSimulation` (seed 0), `TestReportOfRestartedHallIsVoid` |
| Equal digests | no comparison | `TestDifferentDigestsAreNeverAcknowledged` |
| A grant alone does not skip the queue | every request with a grant counts as a resume | `TestOnlyResumeTicketSkipsQueue` |
| Declared bitrate | the limiter's error is ignored | `TestBadRecordsStopOnlyTheirSender` |

`TestReportOfRestartedHallIsVoid` at first passed without its guard. My first guess, a handoff to the second gateway with a new
tracker, was not enough: the test also stopped hall a before its reports had reached the gateway. It now excludes both.
