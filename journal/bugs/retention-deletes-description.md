# Retention made retained video unplayable

**Found by:** three models, testing storage, HLS and the operator's tools.

**How it showed:** Once the first log file of a broadcast had expired, replay of the rest answered 404.

**Cause:** The description was one record at the start of the epoch. The store skipped its repeats while that copy was present.

**Fix:** Before retention deletes a file, it appends again the metadata records of each epoch that still has a segment. Writing the description into each new file would not have covered stored recordings or refilled halls.
On a full disk the records wait in memory until the deletion has made room. Repair copies expired metadata that retained segments need.
Where 547cd82 has already deleted it, the relay derives the description from the first retained segment. The renditions are then named by their picture size.

**Cost:** One read of 4 KiB for each frame of an expiring file, and a second copy of each description; not measured. The format is unchanged.

**Tests:** `TestRetentionKeepsMetadataAsLongAsItsSegments` and `TestRecordingWithoutADescriptionIsReplayed` failed without the fix. `test/faults/storage/retention-deletes-description.py`, `test/faults/operator/retention-expires-description.py`, `test/faults/hls/replay-after-partial-expiry.py`. With the fix, each script passed 3 of 3 runs.
