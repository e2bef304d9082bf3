# The end is an acknowledged record

**Problem.** Two known issues had one cause: a show's end was inferred. The gateway confirmed an end when a hall's heartbeats showed that it had read
the frame, before any `fdatasync`. And the halls timed a backfill (3 s to connect, 30 s for each segment) to hold `stream.ended` back, which no timeout can get right.

**Decision.** A hall answers the end after the sync, and reports it to the directory only then. Viewers still get it at once. The end record has the unacked ranges.
`stream.ended` is sent at once with `missing_segments`, and `recording.updated` follows growth.

**How the leader knows that an update is new.**

| Option | Verdict |
| --- | --- |
| Each hall reports the epoch's segment count, and the state keeps the last one | Needs a listing of the whole epoch for each change, and a map by epoch in the state that something must prune |
| Only the leader's memory | Every new leader repeats the last 15 minutes of events |
| Each hall reports the age of the last growth, and the state keeps the time of the last event | Chosen. Ages need no common clock, two halls cannot alternate, and the state has two fields for a stream. A slow heartbeat can repeat an event, and never loses one |

The options were compared on paper; only the last was built.

**Waiting for one hall or both.** The gateway waits for both for 0.5 s, and then for one. Waiting for both without a limit would fail every end while a hall's disk is slow.

**A wrong guess.** A hall that had refused the open first answered "stored", since it had nothing to store. With the other hall slow, that confirmed an end that no disk had.
It now says so only for a fenced epoch.

**Cost.** An end takes a commit and one index read, in place of two heartbeats. Growth is lost if both halls crash within one report (2 s) of a backfill's last segment.

**Tests.** `TestAnnouncedEndSurvivesAPowerLoss`, `TestHallReportsABackfillThatConnectsAfterARestart`, `TestEndIsAcknowledgedOnlyOnceItIsStored`,
`TestEndIsSentAtOnceAndEachBackfillFollows`, `directory/ended-precedes-backfill.py`.
