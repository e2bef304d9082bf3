# The status counted a frozen relay's viewers twice

**Found by:** the list of known bugs.

**How it showed:** After a relay was frozen, the status had 5 of 4 viewers.

**Cause:** Viewers resume elsewhere within 1.5 s, and a silent relay's report is dropped after 1.75 s. A shorter limit would drop the reports of healthy edges.

**Fix:** A relay reports how many viewers have failed over to it. The status leaves out those that were reported after the oldest report in its sums, since that one may have them too.

**Cost:** One optional field. A viewer that has failed over is counted up to 1.75 s later. A stream's own `viewer_count` still has a frozen relay's viewers until its lease expires after 3 s.

**Tests:** `TestFailoversCountOnceTheSourceReportIsGone` and `directory/frozen-relay-counts-viewers-twice.py`.
