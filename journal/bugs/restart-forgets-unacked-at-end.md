# After a restart, the final gap omitted segments that were unacked at the end

**Found by:** the project's list of known limits.

**How it showed:** In a test, a broadcast ended with segments 2 to 9 unacked. After a restart the hall named 1 as the last, although a backfill could still store the others.

**Cause:** The gateway's last unacked sequence was only in the hall's memory.

**Fix:** At a broadcaster's end the hall stores it in a metadata record. Repair passes that to a hall that missed the end.

**Cost:** One new kind of metadata record, which earlier releases copy and ignore. It is written only if a segment is unacked at the end.

**Tests:** `TestEndCoversUnackedSegmentsAfterARestart` failed without the fix. Not run on real processes.
