# Seed 820 exceeded the budget for recovery (cause open)

**Found by:** the simulator.

**How it showed:** With the site's link at 68%, recovery took just over a tenth of it for three seconds.

**Cause:** By the trace, most of that was moved viewers. Edges enter a shortage up to 4 s apart, and one that has not takes the displaced viewers' streams without paying for them.

**Fix:** None was kept. Making a long congested relay pay lowered moves from 4% to 1 or 2% in the worst seconds, but failed `TestLastingShortageQueuesTheLeastWatchedStreams`, since it queues viewers before the documented 6 s. The seed also showed a fault of the checker, which counted a backfill's acks at the live bitrate; that is corrected.

In the case of `TestKnownIssues`, 12 of 24 seeds exceed the budget. By their traces, catch-up and duplicates take as much as moves do, and one segment is about 2% of the link's second.

| Further attempt | Seeds over the budget, of 24 |
| --- | --- |
| No stream leaves a source that is heard while the link is known to be full | 12 |
| The same, and the budget earns a quarter throughout the congestion | 12 |
| The same, and every long congestion charges for catch-up and discards queued viewers' cursors | 10 |

**Cost:** None.

**Tests:** `TestKnownIssues` shows the cause without depending on one seed. Seed 820 itself passes or fails as other changes shift it.
