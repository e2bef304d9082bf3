# A small broadcaster's backfill starved in an idle cluster

**Found by:** a model testing ingest; an earlier audit had seen one resend in 17 s.

**How it showed:** After four large broadcasters had finished, the gateway requested nothing for 2 minutes, and the small one gave up 4 or 5 segments.

**Cause:** The debt of a departed connection's last request was repaid at 8% of the remaining rate. The 4% of a hall's link that is never spare also counted as used, so the floor of one stream never applied.

**Fix:** The debt is at most the cost of the largest present connection, and the used rate excludes that 4%.

**Cost:** After a shared fault, a hall with under 13 streams resends at one stream's rate, as documented.

**Tests:** `TestSmallBroadcasterDoesNotRepayTheRequestOfOneThatLeft`, `TestHallWithOneStreamTakesASecondAfterASharedFault`; `ingest/backfill-starved-by-debt.py`, 3 of 3.
