# Which admission rules are needed

**Problem.** [One ledger](ledger.md) left 153 constants, many of them added for one failing seed. Nobody knew which were still needed.

**Method.** A scratch build had a switch for each rule. One at a time would have taken 7 core-hours, so 19 were turned off together, in the deterministic simulator.
All of 120 even seeds, 63 further seeds with a queue, and five scenarios passed. The costs below are therefore those of the group, and not of each rule.

| Scenario, seed 2710 | With all rules | Without the 19 |
| --- | --- | --- |
| `cold-burst`, goodput | 0.944, 0.887 | 0.943, 0.885 |
| `hot-region`, reach and fairness | 0.831, 0.937 | 0.828, 0.914 |
| `repeated-failures`, goodput | 1.003 | 1.002 |
| `edge-refill`, wait p99 | 70.5 s | 74.6 s |
| `slow-edge`, goodput and early handoffs | 0.740, 0 | 0.738, 0.023 |

## Deleted

| Rule | What does its work |
| --- | --- |
| A token bucket for newcomers' first segments | Pacing, and no admission while writes are late |
| A drain's own bound on handoffs in progress | The budget per hint |
| A drain's order of region, edges and cloud | One pool outside the site |
| A central relay as a viewer's last fallback | The redirect of a resume |
| Shorter hints before a boot | The ordinary hints |
| A seller's avoidance of a tier after two hops | The limit on hops |
| A least free share before sellers return to a central relay | The target declines what it would not keep |
| A CPU limit for optional work, which rose with the link's use | The ordinary limit of that priority. Not among the 19: parts no longer use it |
| The transcoding pool's own account, and its share of the spare cores | Ledger entries. Not among the 19 |

Seven time constants became two, `rateSmoothing` and `demandHorizon`, and the link's holdoff is `timing.SteadyTime`.
With real processes `hot-region` then passed on seeds 301, 2710 and 2711, with a join answer p99 of 0.15, 0.13 and 0.14 s.

## Kept, although the seeds pass without them

| Rule | Why |
| --- | --- |
| The hold on a sudden loss of viewers | Half of a full cluster's viewers lose their network for 10 s: 39 sessions are dropped without it, and none with it. The refill test fails too |
| A quarter of the link per hint for a refill | Deleted at first. The refill test then left a reserve in use, on one of its eight seeds |
| Waiting at another relay; the interval between two handoffs | The likely causes of the fairness and the early handoffs above; not measured apart |
| The overhead of contended redirects; the least free share for a spill | They are for fleets of hundreds, which were not run again |
| Ended subscriptions are expected back; a resume's first hops avoid the site; silent peers; free capacity before reserves; moves of late viewers | Their faults are rarer than 183 seeds can show |

Replay and queued connections still have no entries. Both get only what the entries leave, and an entry would hold capacity against newcomers.
Replay's whole rule is one call of `GetFree`, so an entry would delete nothing. A queued connection's entry would make the queue shrink the capacity that it waits for.

## A starved edge

With every fault of a relay replaced by a quota of 0.003 cores, 6 of 63 seeds with a queue failed. In the trace of one, the edge knew of its overload after 0.13 s, and moved all but the fifth of its
load that it estimated would fit. Those who stayed were the viewers of small streams, since the largest audience leaves first. The edge thus kept every upstream pull, fell 3 s behind, and lost its links.

An edge whose process can carry less than half now keeps nobody; the reserve is sized for that. Of 32 such seeds, chosen to include earlier failures, 4 failed before, with 11 misses, and 1 after, with 1.

## Moves to a relay that is not steady

A relay that had just been paused or short of CPU accepted handoffs at once, by an estimate that doubles every 0.5 s. The link estimator already distrusted those 2.5 s, so the same state now declines moves.
A pause shows in the age of the latest tick, before the next one runs.

That does not save a saturated host. `cold-burst` on two cores had 338,000 misses and 4,343 dropped sessions before, and 308,000 and 3,801 after; one run each, on different machines.

Shedding is not what remains. In the first minute of that burst on two cores, with the load generator on the same two, 275 handoffs were accepted and 5,246 declined.
But 7,715 connections were lost, and 2,772 sessions were queued at their resume. The 24 edges had admitted 3,500 viewers by their links before the first was late.
By `getSupply`, each counts on its fair share of a contended core, and those shares add up to more than the host has. Admitting newcomers only against idle cores should prevent that,
but would also refuse them beside any busy process of a lower priority. See [the limit that was built](bugs/relays-saturate-their-host.md).

## Misses of small streams in `starved`

A run on five machines had 33, all at one edge, of segments captured as a parent lost its CPU. That edge had found its parents late for moments throughout the run, and now saw all three late at once.
Its router then takes the fault for a shared one, and may continue at the live edge. That is inferred from the logs: a second run, with a log record at that decision, never reached it.
