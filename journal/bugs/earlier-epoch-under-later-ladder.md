# A viewer got an earlier epoch's `low` as `high`

**Found by:** a model checking clients' histories under faults.

**How it showed:** After a join with a cursor, or a resume across two takeovers.

**Cause:** The session's first epoch bounded only a viewer without a cursor. The Go viewer also kept an index of the old ladder after a new session record.

**Fix:** It bounds every cursor, and the restart gap marks the rest. The viewer takes its rendition from each session record.

**Cost:** None.

**Tests:** `TestCursorOfAnEarlierEpochGetsNoneOfItsSegments`, `TestResumeNamesTheRenditionOfTheLatestSessionRecord`; `history/resume-across-two-epochs.py` and `rejoin-gets-previous-broadcast.py`, 3 of 3 each.
