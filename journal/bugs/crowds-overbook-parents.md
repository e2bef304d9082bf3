# The renditions of several sales overbooked the parents

**Found by:** a model testing the core, which saw reservations of 148% once, on an overloaded machine. The simulator confirmed it.

**How it showed:** Three sales grew to 1,200 viewers each at 24 edges, with three parents of 26 or 30 Mbit/s, and 4% of the viewers requested the higher rendition.
A parent's reservations reached 97 to 116% of its link in all of six runs. In two of them admitted viewers missed segments, 33 and 60 in all.

**Cause:** [The exemption of a crowd](full-parents-queue-too-many.md) had no upper limit. A parent refuses a subscription when it is nearly full, but not a small added rendition.

**Fix:** A parent also reports that it is exhausted, at 76% of its link, and a crowd is then not exempt. A new route prefers a holder that is only full.
The same six runs reached 79 to 92%, without a miss.

**Cost:** Bit 5 of a heartbeat's conditions, which earlier releases neither set nor read. Those runs admitted between 1.4% fewer and 2.6% more viewers.
With one central relay, or ten or more, a parent is full and exhausted at the same 76%, so a crowd is never exempt there and is queued at a relay that lacks its stream.
The report includes half a second's growth, so a burst of subscriptions can queue a crowd for some seconds.
`history/new-relay-unused-behind-full-parents.py` passed three of four runs. The fourth shared two cores with another cluster on an overloaded machine, and ended with the parents at about 44%; its cause is not known.

**Still open:** Parents of which one subscription takes 8% or more, or of 10 Mbit/s or less for 24 edges, caused misses with and without the exemption. Those runs were not traced.
The finder's case with real processes was not run again.

**Tests:** `TestCrowdsDoNotOverbookTheParents` in the simulator and `TestCrowdAddsNothingAtAnExhaustedParent` fail without the fix. `TestStreamIsAddedAtAFullHolderBeforeAnExhaustedOne` covers the report.
