# The final gap omitted segments that a backfill stored later

**Found by:** a model testing outages.

**How it showed:** The gap ended at 1.23, and both halls then stored up to 1.28.

**Cause:** Only a close announced unstored segments, and a status that changed only in its last sequence was ignored.

**Fix:** A gateway's queries announce them too, a higher last sequence is published, and a relay takes the highest of its sources.

**Cost:** The final gap can cover an announced segment that is never stored.

**Tests:** `TestEndCoversWhatABackfillHasAskedAbout`, `TestExpiryWithoutACutHasTheHighestLastSequence`; `outages/end-record-hides-backfill.py`, 3 of 3.
