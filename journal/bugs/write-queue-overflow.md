# An origin drops segments that overflow its write queue

**Found by:** the project's list of known limits.

**How it showed:** In 9 of 81 benchmark rounds with a queue of 512 MiB, and in none of 45 at the default.

**Cause:** The disk is slower than the ingest for longer than the queue lasts.

**Fix:** None; no promise is broken. A dropped segment is not reported, so it is not acked until repair or a resend has stored it. An unbounded queue would end the process, and blocking would stop live video. A segment that a hall missed for over 90 s is copied by repair; its broadcaster has stopped waiting for the ack.

**Cost:** None.

**Tests:** `TestFullDiskWithholdsReportsAndKeepsVideoLive` and `test/faults/storage/repair-stalls-above-reserve.py` take the same path for a refused append. The overflow itself was not run again.
