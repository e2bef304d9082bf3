# A resend could fill a lost index with other bytes

**Found by:** the project's list of known issues.

**How it showed:** A hall with a placeholder for a record that neither hall could read stored whatever a broadcaster sent under that index.

**Cause:** Any record replaced a placeholder, which has no digest to compare with.

**Fix:** Only repair replaces a lost placeholder. A hall that still has the damaged record's entry compares a resend with it, and its peer then copies that. The refusal ends no broadcast, since the bytes may be right.

**Cost:** An unacked segment of which both halls have only a placeholder is never acked. That takes a corrupt record and two replaced disks.

**Tests:** `TestResendDoesNotFillALostIndex` failed without the fix.
