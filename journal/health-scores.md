# Health scores

## The problem

At full size, 5 to 13 of 100 edge hosts lost over a quarter of their CPU in every 10 s. A relay remembered a fault for 2.5 s (`timing.SteadyTime`), and only for moves.
So a stalled relay lost its viewers, looked empty, was refilled from the queue, and stalled again: one edge's viewers went 3,367, 71, 2,177, 765, 2,828, 471, 2,400 within 95 s.
`scenarios/slow-machines.yaml` has the same faults on one machine. Release 0001eadc missed 1,480 segments in it (seed 504, 8 cores).

## The design

One score for each relay, as in Envoy's outlier detection: a level that rises with each fault, a penalty that doubles with the level, and a slow start. [`docs/internals/health.md`](../docs/internals/health.md) has the rules.

| Choice | Why | What was not taken |
| --- | --- | --- |
| The relay keeps its own score | It works while the directory is down, and it acts in the tick after a pause, before the queue's retries have refilled the relay | A score at the leader is lost with each election, and arrives a second late |
| A first penalty of 10 s | Overload must end by itself within 10 s | |
| A fall of the CPU supply counts, against the need of the last minute | An emptied relay feels no shortage, so it would never see a relapse | "Starved while late" also holds for every relay that a crowd fills to its quota |
| A pause counts from 750 ms, and not on a relay without clients | Clients fail over from about then. Processes that start together on a busy host are often later than the 400 ms that make a relay unsteady | |
| Failovers need the relay's own departures too | A ticket names its relay by 12 bits, so 18% of 800 relays share a name with another | |

## The score alone made it worse

The first version only kept newcomers and fallbacks from penalized relays. It missed 8,863 segments on real processes (seed 504, 6 cores), six times the release.
The wrong guess was that refilling is the whole cause. The refilled edges had also been the cluster's reserve: without them their viewers filled the central relays.
Those had no capacity left for the subscribers of the two stalling parents, so they queued, the edges took that for a full site link, and their routes stayed at the silent parents.

Each row adds to the one above. Real runs are single ones of seed 504 on 8 cores, from the third row on of a copy that ends at 62 s. The deterministic simulator ran that copy, or one of 70 s, on 3 to 7 seeds;
its CPU limits do not bind. Other changes landed in between, and are named where they count. Targets such as `most_subscribers` differ from run to run, so a row is an indication and no exact gain.

| Change | Real: misses, forced downgrades | Deterministic: misses on each seed |
| --- | --- | --- |
| The score, and stand-ins for silent holders | 8,863, 0 (without stand-ins) | 14, 53, 81, 1,246 |
| A relay that has lost CPU takes no resumes; one that only pauses takes them ahead of the central tier; two feeds; lowered resumes in a large loss | 25, 128 | 0, 16, 34, 299 |
| Penalties count towards a large loss. A handoff while a parent is silent lowers nobody. Stand-ins also when one holder is silent and the other refuses | 7, 0 | 0, 5, 36, 277 |
| Central relays hand off viewers while a parent has a penalty; each group keeps a healthy holder | 5, 2 | 4, 14, 45, 108, 254 |
| Hot streams always leave a penalized parent; a route leaves one at its next silence; second feeds yield. From here the simulator's small links have the 50 ms of extra queue that its seeds use | 1, 0 (seed 1) | 0, 0, 0, 1, 2 |
| No viewer is sent to a central relay while a pausing edge has capacity | 0, 0 on seeds 504 and 1; 16, 0 on seed 2 (full length) | 0, 0, 0, 0, 1 |

What was left after that:

- **A second stall before a viewer has caught up.** It resumed 1.5 s into one pause, at a relay that paused within the next 200 ms, and a second timeout of 1.5 s is beyond its deadline.
  A shorter timeout alone would also fire at a relay that is merely full, and multiply the resumes after a lost region. So the relay now promises heartbeats every 350 ms until the first media (`catch_up`).
- **Three edges lost their CPU at once,** and their handoffs were declined, since every edge with capacity had paused in the last 2.5 s. Such an edge now takes late viewers 0.5 s after its pause.
- **The backlog of a parent after its pause looked like congestion,** so the next parent that stalled was neither blamed nor left. Parents with a penalty for stalls no longer count as evidence of a shared queue.
  At first an edge's own score of the parent was enough for that, and for leaving it without a budget. But an edge's own full link also silences one connection at a time: a replay on a 10 Mbit/s edge
  then moved its live stream from parent to parent, and the viewer got 14 to 25 of 30 segments (`hls/replay-saturates-ingress.py`). Only the parent's own score counts now, which arrives up to a second later.
  The case then passed 2 of 2 runs, and the deterministic copy of `slow-machines` went from 1 failed seed of 7 to 2 of 4, with 2 and 5 misses.
- **Viewers that lost their own network penalized their edges,** 10 of 16 when half of them did. Such viewers arrive at a relay as fast as they leave it, so arrivals now cancel failovers.
- **The first relay with withheld capacity got a whole edge's viewers in one second,** and had not caught up at its next pause. Filling it only to half took the misses from 56 to 0 with a fifth of the edges pausing, and from 77 to 2 with 30% (deterministic).
- **A host that starved all of its relays** (a void run of `hall-loss`, with 13 to 32% of its CPU stolen) hit the central relays seconds apart, so the fault was not seen as shared, and up to 520 slots moved in 10 s. Relays that still have a penalty now count towards a shared fault.

- **A declined handoff was repeated only after 3 s,** so the viewers of an edge that had lost its CPU missed three segments where two are allowed. Repeating it every second took seed 2 from 496 segments that were not on time to 56, and from 37 violations to 2 (one run each).
- **One edge's pause and a later kill of another lowered viewers,** although that is one failure at a time. Penalties now make a large loss only from two demoted relays.

## Where that left it

[The next entry](stalls-that-add-up.md) has the causes and the later runs. `slow-machines` did not pass reliably. These are all full-length runs on real processes since the last row of the table, on 8 cores each. Reach was 0.90 to 0.95 in all, against a limit of 0.88, and none lowered or dropped a session wrongly.

| Build | Machine | Seed 504 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- |
| Release 0001eadc | Shared | 1,480 misses | | | |
| b955d61c | Shared, busy | Passed | Passed | 16 | |
| 96ce9fe3 | Shared, busy | Passed | Passed | 37 | |
| 7c3012d9 | Shared | Passed | | | |
| 200e4d4c | Idle | Passed | 32 | 111 | 57 |

The misses of the last row were not traced. Two fixes since 96ce9fe3 make the relays react later, and may be the cause: only a parent's own score lets a route leave it without a budget, and lowering needs two demoted relays.
The machine differs too, and a faster one changes how much the scenario's CPU limit takes away. The traced misses of earlier runs all fell between 44 and 52 s, when the first faults of up to 13 nodes overlap and few have a penalty yet.

## Against the share of slow machines

The cluster and the audience of `slow-machines`, for 80 s. From 35 s on, a share of the 50 edges pauses for 1.6 s, six times and 6 s apart. All runs are deterministic.
"Before" is seed 1 at the commit before the failure domains and the scores. "Now" is seeds 1 to 3 at 2d5ddba5. Goodput is against the demand at the requested renditions, from 35 to 75 s, of which the full links carry about 0.80.
An ideal system misses and drops nothing, and keeps at least the goodput of the healthy edges.

| Slow | Misses: before | now | ideal | Drops: before, now and ideal | Reach: before | now | Goodput: before | now | ideal, at least | Lowered now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2% | 0 | 0, 0, 0 | 0 | 0 | 0.997 | 0.997 to 0.998 | 0.804 | 0.798 to 0.800 | 0.79 | 0 |
| 10% | 61 | 0, 0, 0 | 0 | 0 | 0.990 | 0.970 to 0.973 | 0.801 | 0.757 to 0.761 | 0.72 | 280 to 359 |
| 20% | 627 | 0, 0, 0 | 0 | 0 | 0.962 | 0.925 to 0.929 | 0.775 | 0.696 to 0.701 | 0.64 | 1,127 to 1,137 |
| 30% | 2,545 | 0, 0, 0 | 0 | 0 | 0.938 | 0.922 to 0.926 | 0.756 | 0.640 to 0.659 | 0.56 | 1,716 to 2,110 |

The slowest delivery rises from 1.7 s at 2% to 2.8 s at 30%, of the 3 s that are allowed. The cost is goodput, 5% of it at 10% slow and 14% at 30%: the slow edges stay empty, where before they carried
viewers between their pauses and made some of them miss. Newcomers also wait while lowered viewers are restored.

## What the score replaces

| Before | Now |
| --- | --- |
| `Ledger.IsSteady`, which admission asked | Deleted. The monitor's score answers |
| `Source.troubledAt` | Deleted. Each source has a score, and `Source.isSteady` is that score of a healthy link |
| `route.isAvoided` | Stays. It is one stream's backoff after a refusal by a parent that is full or fenced, which says nothing of that parent's health |
| `recovery.isUnsteady`, `Router.IsSteady` | Stay. They describe the link that many nodes share, for which no node is to blame |
| `linkEstimator.ignoreUntil` | Stays. It only discards the samples of a time in which the process did not run |
