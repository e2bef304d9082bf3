# `stream.ended` precedes a backfill

**Found by:** the list of known bugs.

**How it showed:** After a cut of 19 s, 8 of 20 segments were stored at `stream.ended`, and the rest seconds later.

**Cause:** The event follows the broadcaster's end record, and the backfill begins after that.

**Fix:** None. In one attempt, an origin reported an ended epoch as on air while it had a backfill, and for 2 s after an end with unacked segments. All 20 segments were then stored at the event, in two of two runs. It was not kept: the event came about 5 s later, and a large backfill would delay it by minutes, against the promised 3 s. By reading, a backfill that reconnects after a gap would still follow the event. Only another type of event can report a whole recording.

**Cost:** None.

**Tests:** `directory/ended-precedes-backfill.py`, an expected failure.
