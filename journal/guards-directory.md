# The directory's guards

Each guard was removed alone, with `go test -overlay`, and the listed tests failed. Paths are below `internal/directory`.
The seed is the first that fails.

## Restart gate

| Removed | Failing tests | Symptom |
| --- | --- | --- |
| The gate: `evaluateRound` always completes | `replica.TestReplicaWithLostDiskDoesNotElectStalePeer`, `replica.TestRandomFaultsNeverLoseCommittedEntries` (seed 0), `state.TestEpochHistoriesAreLinearizableUnderFaults` (seed 3) | A committed entry is replaced; the epoch history is not linearizable |
| The floor on votes | `replica.TestRandomFaultsNeverLoseCommittedEntries` (seed 0) | A committed entry is replaced |
| Counting only caught-up peers | the same (five replicas, seed 7) | A committed entry is replaced |
| Adopting the peers' term | the same (five replicas, seed 337) | Two leaders in one term |
| Repeating the probe round | the same (five replicas, seed 525) | No commit after all faults end |
| `cancelPromises` | `replica.TestAcknowledgementOfEarlierIncarnationIsNotCounted`, `replica.TestReplacedFollowerCatchesUpWithoutElection` | A commit on two of five disks; `tocommit out of range` |

## Seal and termination

| Removed | Failing tests | Symptom |
| --- | --- | --- |
| The refusal to activate a sealed instance | `state.TestSealIsIrreversibleForCloudInstance`, `leader.TestTerminationNeverFindsClients` (seed 37), `TestSealedCloudInstanceCannotRestart` | Terminated with 3 clients |
| The refusal to cancel a sealed node's drain | `state.TestSealIsIrreversibleForCloudInstance`, `leader.TestTerminationNeverFindsClients` (seed 374) | Terminated with 3 clients |
| The need for a report: a silent draining node is sealed | `leader.TestSilentDrainingRelayIsNeverSealed`, `leader.TestTerminationNeverFindsClients` (seed 25) | Terminated with 3 clients |
| The refusal to activate a barred instance | `state.TestBarredInstanceNeverActivates`, `leader.TestTerminationNeverFindsClients` (seed 31) | Terminated with 1 client |

## Leases

| Removed | Failing tests | Symptom |
| --- | --- | --- |
| The incarnation comparison at activation | `state.TestRestartOfOwnedRelay`, `leader.TestLeasesAndTokensUnderRandomSchedules` (seed 4) | A dead process displaces a live one |
| A new leader's first lease | `leader.TestLeasesAndTokensUnderRandomSchedules` (seed 0) | A lease expires after 500 ms |
| The extension in mass silence | `leader.TestLeaderThatHearsNobodyChangesNothing` | 533 needless changes of the view |

## With every guard

| Simulation | Schedules | Result |
| --- | --- | --- |
| Restart gate, three and five replicas | 20,000 each | No violation; every group recovered |
| Leases | 5,000 | No violation |
| Termination | 5,000 | 4,878 terminations, none with a client |
| Linearizability of opens, revocations and reads | 4,000 | 397,945 operations, all histories linearizable |

The lease and termination simulations run the real state machine and tracker against a model of the relay and of the log.
The other two run the real Raft core.
