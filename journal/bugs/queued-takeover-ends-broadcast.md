# A queued takeover ended the running broadcast

**Found by:** a model testing storage.

**How it showed:** A takeover at higher bitrates that only one hall refused got 503 `queued`. The earlier broadcaster got `superseded`, and its viewers the end record.

**Cause:** The accepting hall fenced the earlier epoch before the gateway had the other hall's answer.

**Fix:** A hall keeps such a takeover on standby, as it does a change of ladder. Once the gateway has admitted it, it sends an empty query, which puts it on air. Waiting for the first chunk instead would have left the earlier epoch unfenced after the takeover's 101. Behind a gateway of an earlier release, the first chunk does it. A hall that has restarted learns from the grant that the stream is on air. The earlier epoch can end one more segment during the standby, so the takeover's first HLS number skips one if that segment is due within 300 ms; a longer standby, while the other hall is slow, is not covered.

**Cost:** One small frame to each hall for each new broadcast, which earlier releases ignore. Their halls keep the bug. Speed not measured.

**Tests:** `TestTakeoverThatTheOtherHallRefusesChangesNothing`, `TestRefusedTakeoverFencesNobodyAtARestartedHall`, `TestTakeoverOnStandbyLeavesANumberForASegmentAboutToEnd`. `test/faults/storage/queued-takeover-ends-broadcast.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
