# One cursor ahead of the stream made other viewers miss a segment

**Found by:** a model checking clients' histories under faults.

**How it showed:** At a parent's failover, seconds after that request had gone.

**Cause:** An empty window starts above any cursor, so the cursor stayed as a pending rewind, and the new parent was asked for it.

**Fix:** A rewind is pending only while the window starts above it.

**Cost:** None.

**Tests:** `TestCursorAheadOfTheStreamIsNotThatOfALaterSource`; `history/ahead-cursor-breaks-parent-failover.py`, 3 of 3.
