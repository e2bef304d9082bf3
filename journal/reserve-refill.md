# Refilling the failover reserve

**Problem.** The reserve was a limit on each relay, and nothing gave it back. Viewers moved out of a reserve only into *spare* capacity, which is 0 while a
queue stands, and a restarted relay filled from the queue within half a second. In `repeated-failures.yaml` the fourth failure found no reserve.

| Option | Result |
| --- | --- |
| No newcomer anywhere while any reserve is in use | Not built. One viewer that cannot move would close the whole cluster. |
| Withhold a share of the *present* free capacity | Rejected on paper: what remains is always positive, so newcomers take all of it in steps. |
| Withhold an amount, fixed at each hint, in proportion to the free capacity | Chosen. Viewers that cannot move keep that much free elsewhere, which stands in for their reserve. |

The amount is twice the reserve in use. The senders' and the receiver's reports differ in age by up to a second, and with an exact share the
queue would get the difference. The factor was reasoned, not measured against 1.

The hint alone is too slow for a relay that wakes from a pause or restarts at once: it has its link free, and its viewers' arrival elsewhere has not come back
through the directory. So a relay also withholds a sudden loss for 12 ticks. Subtracting an allowance for churn would leak the allowance at every
failure, and nobody leaves in this scenario, so the rule is all or nothing above 8% of the link. It counts ticks because a pause would use up a time.

**Result.** `repeated-failures.yaml` passes on seeds 203, 1 and 2, with goodput 1.00 and no miss.

**Cost.** While a failed relay is away, departures refill the reserve and admit nobody. In `https-sale.yaml` the audience of one host falls by 8% during those 30 s,
and reach is 0.93 to 0.94.
