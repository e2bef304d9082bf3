# A restore repeated event IDs, and omitted the end of a show

**Found by:** a model testing the directory, by reading; reproduced by a model testing the operator's tools.

**How it showed:** Event numbers restarted at 0. A show that ended while the directory's disks were lost got no `stream.ended`.

**Cause:** The checkpoint has no events and no open shows.

**Fix:** Each restore has its own range of event numbers. An origin tells a restored directory which broadcasts it last reported to the previous one. They are adopted, and end as after any outage. That needs one hall that has not restarted in the outage. Rejected on paper: open shows in the checkpoint, which would outdate every saved file at once; and the origins' recent ends, which last only 30 s.

**Cost:** Event numbers are large after a restore. An optional field of the heartbeat.

**Tests:** `TestEventNumbersRiseThroughRestore`, `TestRestoreAdoptsShowThatEndedInTheOutage`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/restore-omits-stream-ended.py`, `operator/restore-repeats-webhook-ids.py`.
