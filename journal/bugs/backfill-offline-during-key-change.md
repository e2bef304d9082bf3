# A backfill that was offline while the ticket key changed got 401

**Found by:** a model reading the ingest fixes.

**How it showed:** Nine backfilling publishers were paused for 13 s, in which an unrelated node was revoked. Six lost 5 to 7 segments each.

**Cause:** A backfill was authenticated by its resume ticket alone, which is renewed only on an open connection.

**Fix:** With a ticket that is no longer valid, the grant and the publish token authenticate it, as on air. The relay admits it as a newcomer. The halls refuse it unless they have seen that epoch or a later one, so that it cannot bypass their queue.

**Cost:** A backfill whose token has expired too still gets 401. Halls of 547cd82 do not check the epoch.

**Tests:** `TestBackfillWithoutAResumeTicketNeedsAnEpochThatHasBeenOnAir`; `outages/backfill-offline-during-revocation.py`.
