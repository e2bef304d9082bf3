# An unacked segment that neither hall could read was requested again only after 60 s

**Found by:** a model testing storage.

**How it showed:** Hall b was down for 4 s, and hall a's newest log file was truncated meanwhile. After b's return the segments stayed unacked for a minute, with `records_lost`.

**Cause:** Hall b reported them as repairable whenever it reached its peer, also after the peer had failed to deliver them. The gateway then waited for the repair.

**Fix:** A lost record is reported as not repairable, so the gateway asks the broadcaster. The ack still rests on the report that hall a gave before the damage, and hall a copies the resend from its peer afterwards.

**Cost:** None.

**Tests:** `TestLostRecordIsNotReportedAsRepairable` and `test/faults/operator/damaged-unacked-segment-not-resent.py` failed without the fix.
