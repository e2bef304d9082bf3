# Each guard matters

Every guard below was removed by itself, and the named tests failed. These six were confirmed again on the final code, with
`go test -overlay`. The later sections list the smaller guards.

| Guard | Removal | Failing test |
| --- | --- | --- |
| The fencing check | A subscription's token is not compared | `live.TestNewerTokenFencesTheOldHolder` |
| The wait for the second hall | The first report counts for both | `gateway.TestAckWaitsForSecondHall` |
| `fdatasync` | No sync after a commit | `store.TestPowerLossAtEveryStepKeepsConfirmedRecords` |
| The restart gate | Every probe round completes | `replica.TestReplicaWithLostDiskDoesNotElectStalePeer` |
| The reserve | Its share is 0 | `admission.TestReserveHoldsAFailedRelaysViewersInAFullCluster` |
| The seal | A relay seals with clients, or admits after it | `relay.TestRelaySealsOnlyWhenEmptyAndThenAdmitsNobody` |

## Relay

| Removed | Failing tests | Symptom |
| --- | --- | --- |
| The refusal of an old token | `live.TestNewerTokenFencesTheOldHolder`, `origin.TestViewWithoutSlotFencesItsLastHolder` | A status in place of a rejection |
| Ending the subscriptions of an old token | The same, and `origin.TestViewFencesSubscription` | The old holder gets the next segment |
| Fencing a slot that the view lacks | `origin.TestViewWithoutSlotFencesItsLastHolder` | No rejection |
| The reserve | `admission.TestReserveHoldsAFailedRelaysViewersInAFullCluster` (seed 0), `admission.TestDominantStreamDoesNotLockOutOthers` | A resume is declined |
| The seal's count of clients | `relay.TestRelaySealsOnlyWhenEmptyAndThenAdmitsNobody` | Sealed with a viewer |
| Closing admission at the seal | The same | A sealed relay admits a viewer |
| The seal's wait for a timed-out broadcaster | The same, and `operations.TestDrainWaitsForPartitionedBroadcaster` | Sealed during the partition |
| The limit on repricing | `edge.TestHigherBitratesNeverOverfillTheLink`, `hls.TestHigherBitratesEvictOnlySessionsThatDoNotFit` | 2.25 times the link is reserved |

The relay's own seal had no unit test before this check; the directory's simulations use a model of it.

## Gateway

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

## Origin and store

Each guard was removed by itself from a copy of the tree, and the package's tests (for the store, those on power loss,
recovery, scanning and the model) were run. Every removal made the tests listed here fail.

| Guard removed | Where | Failing tests |
| --- | --- | --- |
| `fdatasync` after a commit | `store/logwriter.go` | `TestPowerLossAtEveryStepKeepsConfirmedRecords`; in `origin`: `TestReportedSegmentsSurvivePowerLoss`, `TestSegmentIsVisibleBeforeSyncAndReportedAfter`, `TestAcknowledgedSegmentsSurviveRandomFailures`, `TestEpochFenceSurvivesPowerLoss` |
| Directory sync after creating a log file | `store/logwriter.go` | `TestPowerLossAtEveryStepKeepsConfirmedRecords`, `TestStoreMatchesModel` |
| Sync of the tail at recovery | `store/recovery.go` | `TestRecoverySyncsRecordsBeforeReportingThem` |
| Salt in the header checksum | `store/frame.go` | `TestScanIgnoresFrameInsidePayload` |
| Refusal of different bytes | `store/batcher.go` | `TestStoreMatchesModel` |
| Epoch fencing check at open | `origin/table.go` | `TestTakeoverFencesOlderEpoch`, `TestEpochFenceSurvivesPowerLoss`, `TestTerminationFencesEpochDurably`, `TestEmptyDiskIsRefilledFromPeer`, `TestTableKeepsInvariantsUnderRandomEvents` |
| Fencing of attached writers at a takeover | `origin/table.go` | `TestTakeoverFencesOlderEpoch`, `TestTableKeepsInvariantsUnderRandomEvents` |
| Reading the highest epoch from the disk | `origin/ingest.go` | `TestEpochFenceSurvivesPowerLoss`, `TestEmptyDiskIsRefilledFromPeer` |
| "Unknown" until caught up | `origin/history/read.go` | `TestOldDiskAnswersUnknownUntilCaughtUp` |
| Link staleness in a segment's age | `origin/ingest.go` | `TestPauseIsAddedToSegmentAge` |

Power loss is simulated by `store/storetest`, which keeps synced and unsynced state apart. The crash test takes an image
before every file system operation and after every confirmation, once without any unsynced state and once with a random
half of the unsynced sectors and names. Every tenth recovery is itself interrupted at every step. That shows that the
store issues the right syncs in the right order. It cannot show that a given disk honours them.

## Directory

Each guard was removed alone, with `go test -overlay`, and the listed tests failed. Paths are below `internal/directory`.
The seed is the first that fails.

### Restart gate

| Removed | Failing tests | Symptom |
| --- | --- | --- |
| The gate: `evaluateRound` always completes | `replica.TestReplicaWithLostDiskDoesNotElectStalePeer`, `replica.TestRandomFaultsNeverLoseCommittedEntries` (seed 0), `state.TestEpochHistoriesAreLinearizableUnderFaults` (seed 3) | A committed entry is replaced; the epoch history is not linearizable |
| The floor on votes | `replica.TestRandomFaultsNeverLoseCommittedEntries` (seed 0) | A committed entry is replaced |
| Counting only caught-up peers | the same (five replicas, seed 7) | A committed entry is replaced |
| Adopting the peers' term | the same (five replicas, seed 337) | Two leaders in one term |
| Repeating the probe round | the same (five replicas, seed 525) | No commit after all faults end |
| `cancelPromises` | `replica.TestAcknowledgementOfEarlierIncarnationIsNotCounted`, `replica.TestReplacedFollowerCatchesUpWithoutElection` | A commit on two of five disks; `tocommit out of range` |

### Seal and termination

| Removed | Failing tests | Symptom |
| --- | --- | --- |
| The refusal to activate a sealed instance | `state.TestSealIsIrreversibleForCloudInstance`, `leader.TestTerminationNeverFindsClients` (seed 37), `TestSealedCloudInstanceCannotRestart` | Terminated with 3 clients |
| The refusal to cancel a sealed node's drain | `state.TestSealIsIrreversibleForCloudInstance`, `leader.TestTerminationNeverFindsClients` (seed 374) | Terminated with 3 clients |
| The need for a report: a silent draining node is sealed | `leader.TestSilentDrainingRelayIsNeverSealed`, `leader.TestTerminationNeverFindsClients` (seed 25) | Terminated with 3 clients |
| The refusal to activate a barred instance | `state.TestBarredInstanceNeverActivates`, `leader.TestTerminationNeverFindsClients` (seed 31) | Terminated with 1 client |

### Leases

| Removed | Failing tests | Symptom |
| --- | --- | --- |
| The incarnation comparison at activation | `state.TestRestartOfOwnedRelay`, `leader.TestLeasesAndTokensUnderRandomSchedules` (seed 4) | A dead process displaces a live one |
| A new leader's first lease | `leader.TestLeasesAndTokensUnderRandomSchedules` (seed 0) | A lease expires after 500 ms |
| The extension in mass silence | `leader.TestLeaderThatHearsNobodyChangesNothing` | 533 needless changes of the view |

### With every guard

| Simulation | Schedules | Result |
| --- | --- | --- |
| Restart gate, three and five replicas | 20,000 each | No violation; every group recovered |
| Leases | 5,000 | No violation |
| Termination | 5,000 | 4,878 terminations, none with a client |
| Linearizability of opens, revocations and reads | 4,000 | 397,945 operations, all histories linearizable |

The lease and termination simulations run the real state machine and tracker against a model of the relay and of the log.
The other two run the real Raft core.
