# The status counted a frozen relay's viewers twice

**Found by:** the list of known bugs.

**How it showed:** After a relay was frozen, the status had 5 of 4 viewers.

**Cause:** Viewers resume elsewhere within 1.5 s, and a silent relay's report is dropped after 1.75 s. A shorter limit would drop the reports of healthy edges.

**Fix:** A relay reports how many viewers have come to it from other relays. The status leaves out those that were reported after the oldest report in its sums, or just before, since that one may have them too. A first attempt left handoffs out of that number, and failed 7 of 20 runs: viewers that had failed over to a central relay were counted twice on their way back to an edge.

**Cost:** One optional field. A viewer that changes relays, or an HLS session that reserves again, is missing from the sums for up to about 2.5 s. For a stream's own `viewer_count`, see `frozen-relay-inflates-stream-count.md`.

**Tests:** `TestResumesCountOnceTheSourceReportIsGone` and `directory/frozen-relay-counts-viewers-twice.py`.
