# After a restore, a show's end was announced under the previous show's ID

**Found by:** a model testing the operator's tools.

**How it showed:** A show began just after the previous one's end, and ended while the directory was lost. The restored directory sent its events as those of the previous show.

**Cause:** The hall reported the show that the grant named. The directory corrected that from the hall's ended epoch, which had meanwhile become the show's own.

**Fix:** The hall reports the corrected ID.

**Cost:** None.

**Tests:** `test/faults/operator/restore-renames-ended-show.py` failed without the fix.
