# A backup copied over existing files gave a ready hall with unreadable records

**Found by:** two models, testing storage and the operator's tools.

**How it showed:** The hall started and reported no problem. After the other disk's replacement, 106 of 148 acked segments were unreadable, and deletions left payloads.

**Cause:** Two log files had one number. One was ignored, and the index pointed into the other.

**Fix:** The origin refuses such a directory before it changes anything. Duplicate numbers are not enough, since a backup's retention marker can lie above all of this disk's files, so each store also has an identity file.
Merging the two logs was rejected: the copy has overwritten index files of the same name, and the peer supplies the union anyway.

**Cost:** One empty file, which older releases ignore. A backup of 547cd82 has none, and is recognised only by duplicate numbers.

**Tests:** `TestFilesOfTwoStoresAreRefused` failed without the fix. `test/faults/storage/backup-copied-over-existing-files.py`, `test/faults/operator/backup-copied-over-existing-log.py`. With the fix, each script passed 3 of 3 runs.
