# A stream's `viewer_count` had a frozen relay's viewers twice

**Found by:** the list of known bugs.

**How it showed:** After a relay was frozen, the stream had 5 or 6 of 4 viewers.

**Cause:** The stream's total kept a silent relay's report until its lease expired.

**Fix:** The admin API leaves out the reports that are not current, and a relay's increases since the resumes that the status leaves out too.

**Cost:** A stream's count is too low for up to about 4 s after a failover. After a handoff between two running relays it can still be too high until the first one's next report of streams, which comes every 2 to 4 s. The autoscaler uses the uncorrected total.

**Tests:** `TestStreamCountsAFrozenRelaysViewersOnce`; `directory/frozen-relay-inflates-stream-count.py`, which failed 3 of 3 without the fix.
