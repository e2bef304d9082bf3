# Four encoders with long fragments made a gateway act as if its link were full

**Found by:** a model testing ingest.

**How it showed:** With four POSTs of 2 s fragments, an idle gateway queued every newcomer with `link_full` and requested no resend. At every central relay they also stopped failovers.

**Cause:** The gateway took the time since the last chunk, and the drift of capture times against arrival, for delay in transit. A source's own pauses cause both.

**Fix:** The publisher sends an empty pending record when its source is 75 ms late. That record shows that the link works: the gateway leaves the connection out until its next chunk, and restarts its baseline. A connection that pauses repeatedly stays out, which covers the keepalives of released clients. No chunk is overdue after any pending record, nor within the duration of a burst. Leaving out only the in-process connections was rejected, since `vokalo publish --input -` has the same bursts. A sender that falsifies its timestamps still cannot be told from a slow link.

**Cost:** A record of 7 bytes for each pause of a source. No change of format. A gateway whose senders are all irregular does not detect a full link from them.

**Tests:** `TestSendersOwnTimingIsNoEvidenceAboutTheLink`, `TestOnlyALateSourceSendsEmptyPendingRecords`; `ingest/long-fragments-block-gateway.py` and `long-fragments-block-site.py`, 3 of 3 each.
