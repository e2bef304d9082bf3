# A backfill's stored segments were reported missing after a restart

**Found by:** a model testing storage, as a lead.

**How it showed:** With a higher epoch that had no segment, a query for a stored segment got `Missing`, which delays its ack.

**Cause:** The shortcut that answers without the index relied on the highest epoch's last segment.

**Fix:** A query of a lower epoch always reads the index.

**Cost:** One index read for such a query.

**Tests:** `TestQueryFindsBackfillBelowAnEpochWithoutSegments` failed without the fix.
