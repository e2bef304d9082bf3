# One ledger

**Problem.** Promises 3 and 4 held for native viewers on a link-bound edge, and broke for most others. Each fault was a kind of session, or a resource, that one
of the overload mechanisms did not see: HLS had its own upgrades and handoff loop, a ladder change checked only the link, and a stock encoder had no cost at all.

**Choice.** One entry for each session, one estimate for each resource, and one function for the free capacity. [Admission](../docs/internals/admission.md) describes the result.
Runs are on 8-core virtual machines whose speeds differ, one run for each figure unless it says otherwise.

## Mechanisms before and after

| Before (5e76e0c) | After | What the deletion cost |
| --- | --- | --- |
| Five handoff loops: native viewers, HLS eviction, HLS rebalancing, sellers, and a central relay's excess | One planner over the entries | Nothing seen. The native and HLS loops had each moved the whole surplus |
| Seven capacity tests: `getFreeCapacity`, `hasResourcesForBroadcaster`, `HasSpareCPU`, `GetExcessShare`, `GetIncreaseExcess`, `RepriceViewer` and replay's own share | `getHeadroom`, at a priority | Memory and descriptors now shed too, above 79% and 94% |
| Three viewer counts, and `HasSessions` for the seal | The ledger's index | Nothing |
| Suspended joins, which the load report did not show | Free capacity is 0 while writes are late | Nothing |
| "Short of CPU" for handshakes: two thresholds, the share of handshakes, and the oldest join's wait | The process uses over 90% of its cores. Steal time lowers the cores | Not measured by itself |
| Shedding at 90% of a saturated quota, or else at 100% | The limit of the last priority, 90% | Not measured by itself |
| A learned cost for each request, and a weight of the fourth power against handshakes | Bounds on what the entries cost; see below | It gained: 25 of 60 resumes refused before, 0 and 4 after |
| A slower recovery of the CPU estimate under contention | The measured supply | None found. `cold-burst` on four cores of a slow host collapses either way: 288,000 missed segments with it, 218,000 without. On three faster hosts both builds pass |
| A link's recovery: a ramp after 10 s, a rate from timed bursts, growth for smooth writes, and distrust after a policer | Steps that double while probes do not queue | A halved link of 150 Mbit/s is used to 85 to 110, where the timed bursts had found 131 to 151. A modelled policer is overloaded for 16 s of a minute. An emptied relay returns to its full rate although its link is still slow |
| A cut after a repeated isolation | Gone | 1 of seeds 0 to 399 failed without it, and the same seed failed with it |
| A central relay's 40 s forecast of its other duties | Gone: its viewers move out when those grow | `flash-sale-small`: goodput 0.980 and reach 0.962 with it, 0.981 and 0.964 without. `cold-burst`: goodput 0.912 with it, 0.951 without |
| HLS upgrades from 20 s after the join, and a failover at the requested rendition | One published time | `real-crowd` at a quarter of its size: goodput 0.775 before and 0.776 after, and 0.990 and 0.993 once the cloud is up |

Two tests became weaker with the probes. On a link that recovers to 0.6 of its rate, the estimate must now reach 0.3 and not 0.4, since probes only tell whether twice the rate queues.
Behind a policer, admitted viewers used to be late once after a probe, and then at each overshoot of the slow ramp; the test now allows 20 s of a minute. That is the price of a rate that returns within 10 s.

The bound on newcomers' first segments stays, but the trial without it was inconclusive: `hot-region`'s join answer varied more between builds, and `auction`'s p99 is bimodal.
That p99 depends on whether the central relay that pauses at 135 s carries the sale. If so, every viewer stalls for 0.6 s and catches up at 0.2 s a second, and the p99 is 0.51 to 0.74 s against a limit of 0.6.

Added, because a fault needed them: waiting at another relay, the link that a crowd's answers need, the 5 s stay, the hold on ended subscriptions, the supply of CPU,
the estimate in the ticket, and two ways to notice that an HLS player has left.

## Constants

The named numeric constants of admission, the ledger, the control tick, `resource`, and the reservations of `edge` and `hls`: 153 before and 153 after. Their lines rose from 3,872 to
about 4,900, partly since dense lines were split. So there are fewer loops and fewer capacity tests, but not fewer constants; that goal was missed. [A later ablation](admission-ablation.md) deleted some.

| | Constants |
| --- | --- |
| Deleted | `recoveryRate`, `recoveryDelay`, `probeTrustTime`, `idleGrowth`, `maxKeptShare`, `probeDelayWeight`, `delayResolution`, `minBurstTime`, `minBurstShare`, `minIsolatedShare`, `isolationMemory`, `isolatedKeptShare`, `dutyHorizon`, `dutySmoothing`, `shortageWait`, `contendedRecoveryTime`, `contendedWaitRatio`; and with the CDN's and the connections' redesigns `maxCopyCount`, `cdnTicketPeriod` and `spareDescriptorShare` |
| Added for the queue | `affordableHint`, `maxQueueImbalance`, `intakeHoldFactor`, `maxIntakeHoldShare`, `turnoverSmoothing`, `minRemainingShare`, `maxEstimateChange`, `estimateStep` |
| Added for moves | `minStayTime`, `maxOutsideHops`, `parentHoldTicks`, `cancelTimeout`, `partSilenceTimeout` |
| Added for the estimates | `firstStepShare`, `maxElasticFactor`, `learningWindow`, `supplySmoothing`, `statTick`, and the three of `estimateMargins` |

The rest were renamed, or had been literals.

## An HLS session's rendition after a failover

The URLs of a stock player never change, so its new relay cannot know whether the old one had upgraded it. Assuming so put lowered sessions into the reserve at six times their cost.

| Option | Verdict |
| --- | --- |
| Fail over low, unless the requested rendition fits | Lowers an upgraded session in a cluster that upgrades have just filled |
| Upgrade by a steering clone with a new ticket | Exact, but players without steering would never be upgraded |
| Tell the redundant holders | A request between relays for each upgrade, and state that must outlive a restart |
| Each relay publishes its own time | The hints of a large cluster list a tenth of the relays |
| One time for the cluster, advanced while every upgrade fits | Chosen, and later advanced by quarters. A session can be assumed upgraded a few seconds early, while there is capacity by construction |

Six kills under a standing queue, with 60% HLS players, then still dropped 42 sessions. An HLS move is worse than a native one: its playlists stay behind, and it cannot stay if the target
is full. Moving native viewers first left 2 and 3. Those had been redirected to the killed relay by a stale hint, and again at each retry. With a new decision for a repeated request, none was dropped and none missed.

## The reserve of a full core

A reserve of 1.5% cannot be a share of an estimate that moves by 10 to 25%. With a crowd that fills one core, and 60 resumes:

| Build | Resumes refused | Peak usage, of which 1.0 is 80% of the core |
| --- | --- | --- |
| A margin of 0.1 for resumes | 24, 25 | 1.33, 1.32 |
| And handshakes cost between 1 and 2.25 times their measured time | 0, 4 | 1.10, 1.12 |
| And no estimate rises above 1 while handshakes get CPU | 1, 3, 2 | 1.12, 1.11, 1.11 |
| And learning over whole seconds | 27, 0, 0 | 1.21, 1.08, 1.08 |
| And the reserve is counted from the latest newcomer, while the relay is on time | 0 to 2 in nine runs; 6, 24 and 32 in three | 1.0 to 1.33 |
| And also while it is late, for a client that would otherwise be queued | 0 in ten runs | 1.04 to 1.33 |
| The same, with an estimate that falls ten times as slowly near the limit (dropped: 8% fewer viewers) | 0 in ten runs | 1.03 to 1.33 |

The wrong guess, three times, was that a better estimate would do. In the run with 27, the same 6,000 viewers took 81% of the core and, two seconds later, 99%, with no miss.
The cap at 1 was then removed, since it hid a real shortage. A usage of 1.33 means that writes were late. That happens in about a third of these runs, and in 2 of 42 it lasted
long enough for misses: a target of 80% does not cover a core that becomes a third slower while no other relay has capacity.

## A hot region

| Build | Join answer p99 in `hot-region`, s |
| --- | --- |
| 5e76e0c | 59 |
| Waiting at other relays, early retries last, and no advertised capacity while late (not measured apart) | 0.15, 0.15; later 11.1, after unrelated changes |
| And newcomers leave the link that first attempts need, by a rate that rises at once | 0.22, 0.25 |

The first pass was luck. A hot edge needs 110 kB/s for its answers and had 96; once in debt it stops accepting, and every client hedges to the other two. A hold that followed
a moving average was in the run with 11.1 s: the edge fills in 3 s.

Waiting elsewhere at first compared a relay's present queue with the cluster's mean, which is 2 s older. In an even surge every relay was above it. Over HTTPS each redirect
is a handshake, and `starved` had a join answer p99 of 45 s. The two are now compared at one age, and only a first attempt is sent on: 2.4 s, where 5e76e0c had 1.6.

## The estimated wait

Every refusal of a client that was later admitted, in the deterministic simulator. An estimate is right if it is within a factor of two of the real wait, both plus 2 s.

| Scenario | Right before | After | 99th percentile of the jump between two retries, before | After |
| --- | --- | --- | --- | --- |
| `auction` | 49% | 75% | 25 s | 6 s |
| `cold-burst` | 54% | 70% | 34 s | 16 s |

Counting all departures as the queue's progress told the first clients of `cold-burst` 1 to 9 s for 50 s: those departures went to other streams and to sellers.

## Moves

`early_handoff_share` in `flash-sale-small` is 0.0006; a quarter of its handoffs had come within 5 s of an accept.
With 40% HLS players in `slow-edge`, misses beyond the allowance were 116 and 10 while only native sockets were sampled, and 3, 0, 6, 0, 2 and 0 afterwards.
What remains is the first 2 to 4 s on a link at a tenth, when a segment that is already listed must still come from there.
A probe that was neither idle nor queueing at first changed nothing, and left one link below its rate for 42 s. It now takes the smallest step; the rate is back 6 to 8 s after the fault.

## A resume beside a relay that was cut off

The hints list a failed relay for about 3 s, so a full fallback could redirect a resume to the relay that it had just left.

| Option | Verdict |
| --- | --- |
| The client does not follow that redirect | A browser follows it unseen, and the chain would lose its count of hops |
| The request names the previous relay | Three clients change, and released ones gain nothing |
| **The resume ticket names its issuer** | A tag of 12 bits: the low ones of a viewer's session ID, and a spare field of a broadcaster's ticket. A relay of 5e76e0c takes it for part of the ID |

HLS had the same fault, and there it ended a session: in one seed a full holder redirected a segment to the cut-off one, whose 503 sent the player back to its first variant.
An HLS ticket has no spare bits, so a holder takes the one before it in the URL for the relay that was left, for 5 s, and passes that on in the redirect.

An edge that alone had been cut off took its late parents for a shared queue, and subscribed again at the live edge. A viewer that resumed there in the next 2.5 s found a hole
in the cache, and nothing asked for it. A scratch build failed the busiest edge every 20 s, and killed the next busiest 0 to 3 s after the first had returned:

| Build | Failed seeds |
| --- | --- |
| Before | 2 of 40, and 6 of 48 on a later commit |
| A moved viewer's rewind is free unless the witnesses share the fault | 2 of 40: the cursor was dropped earlier, for a subscription that only lingered |
| **All catch-up is free unless the witnesses shared the cut** | 0 of those 48, and 0 of 48 with a drain in place of the kill |

## A full edge that loses its upstreams

Its hints stop with its link to the directory, so it kept drawing targets whose reserves its own viewers had just filled. A handoff follows no redirect, and in seed 298 two viewers
were declined five times, while each central relay had a third of its link free. Every third attempt now goes to that tier.
A scratch build cut off the busiest edge five times under a standing queue: 9 of 16 seeds failed before, with 23 misses, and none after.
Drawing from all tiers by their reserves from the third attempt on left one miss.

## Seeds after these changes

Of 320 seeds from 1,001 without shared links, two failed. Both pass on later commits by chance; [failures like them](deterministic-simulation.md#rare-failures-without-shared-links) were traced since.

| Seed at `adf67ca` | Failure |
| --- | --- |
| 1106 | An HLS player on a halved link got one segment 0.3 s late. It was captured before the fault, so the fault's allowance does not cover it |
| 1194 | A central relay lost power under a standing queue. Five of its viewers resumed at full edges within 1.3 s, and each got one segment late, the first by 7 ms. The cause was not traced |
