# A backfill could not reconnect after 10 minutes or a revocation

**Found by:** a model testing outages.

**How it showed:** After an unrelated `node revoke`, or 10 minutes after the end, a backfill that lost its gateway got 401, and gave up 19 to 130 segments.

**Cause:** Session records of a backfill repeated the ticket of its request.

**Fix:** They carry a new ticket, as on air. That grants nothing new: one connection could already stay for good, and `stream end` refuses the epoch.

**Cost:** None measured.

**Tests:** `TestBackfillGetsNewResumeTickets`; `outages/backfill-lost-after-revocation.py`, 3 of 3 with a kill and with a pause; `backfill-reconnect-after-ten-minutes.py`, 2 of 2 with a kill and 1 of 1 with SIGTERM.
