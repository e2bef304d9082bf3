# `stream.ended` preceded a backfill

**Found by:** the list of known bugs.

**How it showed:** After a cut of 19 s, 8 of 20 segments were stored at `stream.ended`, and the rest seconds later.

**Cause:** The event follows the broadcaster's end record, and the backfill begins after that.

**Fix:** A hall reports the end as before, and also whether it awaits a backfill: for 3 s after a close with unacked segments, and then while a backfill that has a segment which the hall lacks stores one in 30 s. The leader sends the event once no hall does. A query that finds nothing missing ends the wait, so an end while one hall is down is not delayed. An operator's end or the stream's next grant sends the event at once, since the next show's events must follow it. A backfill that continues after that, or returns after those timeouts, still adds to the recording: no event can wait for a broadcaster that may never return.

**Since replaced** by the event `recording.updated`; see [the end record](../end-record.md).

**What this fix left open:** `TestHallAwaitsABackfillThatConnectsLate` shows that remainder, and is skipped while it lasts. A longer timeout would only move it, and would delay the end of every broadcaster that leaves without a backfill. It needs another type of event.

An earlier attempt reported the ended epoch as on air, and was not kept because it delayed every end with unacked segments.

**Cost:** `stream.ended` comes as much later as the backfill takes, or 3 s if the broadcaster leaves without one. One optional field in a heartbeat.

**Tests:** `TestEndWaitsForABackfillUntilTheNextGrant`, `TestHallAwaitsABackfillUntilItCloses`, `TestWaitForABackfillIsBounded`, `directory/ended-precedes-backfill.py`.
