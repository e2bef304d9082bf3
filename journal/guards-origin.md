# Guards of the origin and its store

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
