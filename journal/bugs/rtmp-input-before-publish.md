# RTMP connections without a token took memory and CPU without a bound

**Found by:** a model testing access, and one testing ingest.

**How it showed:** Repeated `onMetaData` took 1.2 GiB on one connection. 500 connections that repeated `connect` gave viewers 10 to 20 gaps.

**Cause:** Each announcement was queued although nothing read it. The set-up had no limit on bytes or commands, and plain RTMP ran outside the intake budget.

**Fix:** Only the latest announcement is kept. The set-up may take 64 KiB, commands and pings have a rate limit before and after `publish`, and plain connections wait for the budget as RTMPS does.

**Cost:** In a flood of connections, an RTMP encoder can be delayed or reset like any retry. Not measured.

**Tests:** `TestInputBeforePublishIsBounded`, `TestInputOfAPublisherIsBounded`; both `rtmp-metadata-before-publish.py` and `access/rtmp-flood-starves-viewers.py`, 3 of 3 each.
