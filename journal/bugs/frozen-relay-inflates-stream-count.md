# A stream's `viewer_count` had a frozen relay's viewers twice

**Found by:** the list of known bugs.

**How it showed:** After a relay was frozen, the stream had 5 or 6 of 4 viewers.

**Cause:** The stream's total kept a silent relay's report until its lease expired. After a handoff it kept the source's report of streams, which is up to 4 s old.

**Fix:** The admin API leaves out the reports that are not current, and the viewers that have resumed since the oldest current report of streams. A first version went by the oldest heartbeat, and missed the handoffs.

**Cost:** A viewer that changes relays can be missing from its stream's count for up to about 8 s. The autoscaler uses the uncorrected total.

**Tests:** `TestStreamCountsAFrozenRelaysViewersOnce`; `directory/frozen-relay-inflates-stream-count.py`, which failed 3 of 3 without the fix. Only the unit test shows the handoff: four drains on real processes did not, since a draining relay reports more often.
