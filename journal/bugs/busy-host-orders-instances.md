# A burst of work on a shared host ordered instances

**Found by:** `directory/sale-instances-oscillate.py`, in one run of CI on ef4e0950.

**How it showed:** The reported capacity of ten idle relays fell from about 100 to 1 Mbit/s for two seconds, and four more instances were ordered.

**Cause:** Relays on the same cores share a limit once they take a third of them. It is 0 whenever the cores have been 80% busy, and it was part of the limit that each relay reports.
In CI two fault cases share two cores, so the other case's relays count as siblings. The autoscaler ordered for a single report. The log of the failed run is gone, so the cause is shown by this reproduction:

| Beside the case, on its two cores | Before | After |
| --- | --- | --- |
| Four busy loops for 3 s | No change | |
| Two busy loops that count as relays, for 3 s, twice | Capacity 105 to 0 Mbit/s, and one more launch each time | 105 Mbit/s and no launch, also for 15 s |

Steal time was the suspect. It counts towards the same third, but the fault needs none.

**Fix:** The shared limit paces admissions, and says little about capacity, so a relay reports it only while clients are queued there or elsewhere. The autoscaler takes each relay's highest limit of the last 5 s.
The directory's choice of hot streams uses the same reports, and no longer sees such a fall either.

**Cost:** An order for a lasting fall of the limits comes 5 s later. Orders for demand and for silent relays do not.

**Not changed:** Newcomers are still queued during such a burst. That keeps the admitted viewers of a full host on time.

**Tests:** `TestBusyHostLowersTheReportedLimitOnlyWhileClientsWait` and `TestOnlyALastingFallOfTheLimitsOrdersInstances`. The fault case is unchanged.
