# The end of an empty epoch hid the previous epoch's segments

**Found by:** a model testing earlier fixes.

**How it showed:** A show's last epoch ended before its first segment. A viewer of the earlier epoch resumed 35 s later, and got 410 without a gap for five acked segments.

**Cause:** A hall named the last sequence only if it was of the epoch that had ended: in the status that it reads from the disk, in the one that it publishes at the end, and for a backfill's announcement.

**Fix:** All three use `extendLastSequence`, which takes the last segment of any epoch. If the hall knows only that of a later epoch, the gap covers the rest of the ended one.

**Cost:** One more index read when a stream is loaded, and one for each empty epoch, up to 64.

**Tests:** `TestEndOfAnEmptyEpochCoversTheEarlierOne`, `TestStoredEndOfAnEmptyEpochCoversTheEarlierOne` and `test/faults/history/late-resume-after-empty-epoch.py` failed without the fix.
