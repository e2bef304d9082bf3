# Stalls that add up

## The problem

With [health scores](health-scores.md), `slow-machines` still missed 32 to 111 segments on three of four seeds. Two late fixes were suspected, 90e3944c and 7c3012d9. Neither was the cause.

## Method

A build that is not committed logged every viewer's attempts, redirects, heartbeats and segments, and printed the last 7 s of any viewer that came within 0.7 s of a miss. Relays logged every change of a route.
The deterministic simulator ran a copy that ends at 66 s. Its relays need far less CPU than real ones, so the file's CPU limit never bound there, which had hidden half of the causes.
The **harsh copy** below has a limit of 0.003 cores instead of 0.02. It is harder than the file on real processes: a limited relay there needs seconds to hand off its viewers.

## Causes

| Cause | What the log showed | Fix |
| --- | --- | --- |
| A second parent's stall was taken for congestion | Within 2.5 s of the first, or while the healthy parents' own links queued, a route waited 1.1 to 1.5 s. But after 0.9 s its edge handed off every viewer: 222 from one healthy edge | A parent has stalled if another node of the site met no queue during its silence |
| A relay without CPU kept its viewers | It no longer read its sources, but sent a heartbeat every 1.3 s, up to three in a row. Each restarted the viewer's timeout | It sends none |
| A declined handoff restarted that timeout too | Latest segment at 43.7 s, handoff at 45.9 s to a relay that was paused, resume at 47.4 s | After an `overload` handoff only media counts |
| Such a relay kept a part of its viewers, or got new ones, before its relapse | 143 viewers at the second limit | It stays empty while it is demoted |
| A seller moved to a gateway that had a penalty, which paused 0.3 s later. Its timeout had doubled | Every viewer of that stream lost a segment | A demoted gateway declines it. The publisher no longer doubles after a pause |
| A seller was told twice that its fault was shared: by a gateway that had just paused itself, and by a relay whose parents queued on their own links | It then waited 1.7 s for its old connection, and its viewers lost a segment | Neither claims that now. The slowest of 42 such failovers fell from 2.0 to 1.5 s (harsh copy) |
| A pause was counted twice in a segment's age | A gateway or parent that woke sent media ahead of its next heartbeat, and the receiver took the link's staleness for transit time. A segment that was 1.6 s old was skipped as 2.9 s old | An overdue heartbeat goes first |
| An edge that had paused gave up the sale's subscription with its viewers | The next failure's viewers came there, and waited 0.8 to 2 s for parents that were busy with their own failover | It keeps hot streams for 10 s |
| An edge paused while its viewers waited for a late segment | A heartbeat at 1.2 s and the timeout of 1.5 s are beyond the deadline of the last viewers in a pass | Two prompt heartbeats, after which the timeout is 0.8 s |

Each row adds to the one above. Targets such as `most_subscribers` differ between builds, and other changes landed in between, so a row is no exact gain.

| Build | Deterministic: misses by seed | Harsh copy: misses by seed | Real processes: violations by seed |
| --- | --- | --- | --- |
| 2c698d7f | 1 to 6: 0, 0, 0, 8, 6, 1 | 1 to 4: 120, 206, 6, 18 | Full, 2: 0. 66 s, 1, 2, 3, 5: 1, 20, 3, 0 |
| Stalled parents | 1 to 8: 0, 0, 0, 0, 7, 0, 0, 0 | | |
| No heartbeats without CPU, the handoff rule, staying empty | | 1 to 6: all 0 | 66 s, 504, 1, 2, 3: 0, 5, 0, 0 |
| Sellers avoid demoted gateways | | 7 to 12: 8, 0, 0, 0, 46, 0 | |
| Hot streams stay subscribed | | 7, 11, 13, 14: 0, 74, 492, 7 | |
| Prompt heartbeats, and probes in place of the failover statistics | | 7, 11, 13, 14: 0, 0, 295, 5 | Full, 1, 2, 3: 28, 0, 0 |
| 7e99dde9 | | | 62 s, 4 and 7 to 11: 3, 0, 0, 0, 0, 0. Six more were void, with up to half of the CPU stolen |
| f89078d6 | | 1 to 4, 7, 11, 13, 14: 0, 0, 0, 4, 0, 0, 0, 215 | Full, 1: 8. Just before it, 504: 0 |
| A collapsed relay's viewers are lowered although it answers probes | | | Full, 2, 3: 6, 1 |
| No false claim of a shared fault, and a pause counts once in an age (d17783ef) | | 13, 17: 119, 0 | **Full, 504, 1, 2, 3, 4: all 0.** Reach 0.902 to 0.925 |

The real runs had 8 cores of a busy machine, but for those of 7e99dde9. In the last row's seed 1, central-1 was not among the paused parents. It was in each earlier failure of that seed, in the traced ones with the sale's seller on it.
`split-ownership` (seed 105, at 22805286) and `repeated-failures` (seed 1, at 49694622) passed. `starved` met every check twice, but both runs were void: on 8 cores the load generator stalled for 1.4 and 1.6 s in the surge.

**What is left** is a lack of capacity. When nine or ten edges fail within 7 s, every reserve and margin is full. Viewers that accept no lower rendition then search in vain, and return to the edge that paused,
or crowd onto the one penalized edge that is running. A third stall on their path, of a parent or of the sale's gateway, then costs a segment. All traced misses fell between 44 and 53 s.

A stall of the sale's gateway adds to that. It makes every segment of the next seconds late at an edge that is 96% full, which recovers about 30 ms a second.

Prompt heartbeats at first had a cost. When both origins paused for 1.3 s and all six edges for 0.7 s within that, 509 and 589 of 600 viewers reconnected, and missed 124 and 41 segments (deterministic).
The client now reads the silent connection on while it resumes, as after any other silence: 40 and 48 reconnect, and none misses a segment.

## Not taken

| Option | Why not |
| --- | --- |
| Lowering after one collapsed relay instead of two demoted ones | 4 of 8 real runs passed, against 5 of 6 without it. The harsh copy gained on one seed and lost on another |
| A heartbeat flag by which parents report a silent peer | In a large fleet a parent has links to only three others |
| A collapsed relay closes its viewers instead of handing them off | If all relays lose CPU at once, all would close before the directory shows that the fault is shared. Silence moves only viewers that are late already |
| Prompt heartbeats on every relay | They triple the writes of that second. A relay whose CPU is full would be late with them, and lose all of its viewers |

## At full size

The first run with scores missed 16,605 segments, all at relays on hosts that lost 35 to 65% of their CPU.

- **A relay was refilled within 16 s of its fault, and failed again:** 1,459 misses. An empty relay cannot measure what a contended host would leave it. f89078d6 let it return from half of its capacity over a minute.
  That was removed again. In a second run, with three times the steal, 599 of 600 edges had a fault, and the edges admitted only 71 to 81% of their capacity while up to 520,000 viewers queued. The limit had no bound for the tier.
- **520 of that run's 1,788 verdicts of a fallen CPU supply were on hosts with under 10% steal and over 20% idle.** Resumes had filled the link, which made writes late, and threads that woke together waited for a core.
  The relay shed viewers into the others' reserves, which repeated it there. Such lateness is now the link's. This has a unit test, and no run at full size.
- **A relay at level 6 kept 700 to 1,400 viewers for a minute,** since each shortage only shed its excess. A third shortage now empties it.
- **Leaving on steal time alone was not taken.** 33 of 100 relay hosts had a second with over 30% stolen, and about a dozen hosts had nearly all the misses.

## Two gateways for the hottest seller

Not built. Deterministic, 15 edges and 4,000 viewers of one seller, pauses of 1.5 s, three seeds each. A segment is missed from a delivery delay of 3 s.

| Fault | Misses | Slowest delivery, s |
| --- | --- | --- |
| The gateway pauses | 0 | 1.25 to 1.28 |
| And its successor 0.7 s after the move | 0 | 1.50 to 1.57 |
| Three gateways in a row, 3.3 s apart | 0; before the publisher's change 0, 1,843 and 1,852 | 1.72 to 1.74 |
| The gateway, and an edge 1.5 s later | 0 | 1.50 to 1.51 |

A second gateway would save the 0.65 s of a failover. It would double the seller's uplink, which is what a phone lacks, and the halls' ingress for that stream.
The 0.65 s matter only when an edge stalls in the next seconds and every reserve is full, as in seed 1 and in the harsh copy's seeds 13 and 14. That is the case for building it. Instead, a hot stream's seller leaves a gateway that has had any fault in the last minute.

## Seeds 9101 and 9102

On 788b9ecf they missed 22 and 18 segments. Neither had run before, and d528e0c9 was not run on them, so no regression is shown. Seed 9101 stalls nine edges and two parents within 4 s. Its verdict varies from run to run,
mostly with whether one of those parents is the sale's gateway. The method is the one above, with a copy that ends at 64 s and a build that ignores the limit of a shared host, on 8 cores of a busy machine.

| Cause | What the log showed | Fix |
| --- | --- | --- |
| Only a collapsed relay stopped its heartbeats, and only from its second tick | Seed 9102, with a limit of 0.028 cores: latest segment at 34.6 s, heartbeat at 36.0 s, gone at 37.4 s | They stop once a relay offers nothing and needs more CPU than it has |
| A relay that was throttled within a batch of heartbeats finished it afterwards | Inferred: 76 viewers got a heartbeat 0.8 s into the limit, and waited 1.5 s more | The mode is read before each heartbeat |
| A renewed session record restarted the viewer's timeout | Segment at 42.07 s, record at 42.98 s, pause at 43.0 s, failover at 44.49 s. One fault is enough for this | The record waits for the next segment or heartbeat |
| Only a demoted first fallback was replaced | A viewer tried three stalling relays in a row, two of them demoted | Any demoted one is |
| A resume waited 0.5 s for its verdict, at each hop | A peer that woke answered a probe after 1.5 s, which tripled into the next probe's timeout. Others had the timeout of 1.25 s, which no wait of 0.5 s sees | Such an answer does not count, and no resume waits for a probe that outlasts it |
| The timeout of 1.25 s applied without congestion | A peer had answered a sample, or the prober had lost its viewers in its own pause. The paused edge's viewers were not lowered, and so fitted nowhere | Neither extends it |
| An `overload` handoff cancelled a resume | Silence at 44.3 s, handoff at 44.5 s to a stalled relay, resume at 45.5 s, and first at the relay that had failed | After 1.5 s without media it starts a resume at its target |
| A relay that woke sent a heartbeat, and then replaced that connection by the viewer's cancelled resume | The search began again at a stalled fallback | It begins at that relay |

The harsh copy in the deterministic simulator, on seeds 1 to 8, 9101 and 9102. A segment is missed at an age of 4 s. Each row adds to the one above, and one seed can make up half of a sum.

| Build | Seeds that fail | Misses; allowed ones | Segments older than 3.5 s |
| --- | --- | --- | --- |
| 0dad299e | 4 | 4; 22 | 411 |
| Heartbeats, fallbacks, slow answers, the handoff | 1 | 1; 7 | 129 |
| No wait beyond the verdict, the replaced connection | 2 | 2; 2 | 87 |
| Deferred session records | 1 | 16; 26 | 229 |
| Batches of heartbeats, the timeout of 1.25 s (af1798f3) | 1 | 3; 0 | 140 |

With half of all viewers offline for 2 s, 12 seeds lowered 16 viewers before and 8 after; with one region's, 2 and 3.

| Real processes, 64 s, seed 9101 | Misses; allowed ones |
| --- | --- |
| Before | 0; 1, three times, of which one was void. The whole file on 6 cores: 0; 17, but 141 lowered viewers, see below |
| Third row | 41; 275. With a limit of 0.028 cores, 1; 98. The sale's gateway paused in the first, which is the one whose relays' logs were read |
| Fourth row, and the option below | 0; 0, then 4; 4, then 0; 0 |
| Last row | 0; 0, three times |

| The whole files, on the final code | Result |
| --- | --- |
| `slow-machines` 9101, 9102 and the new seed 7741; af1798f3, 8 cores of a busy machine | All pass, with 0, 0 and 21 allowed misses |
| `slow-machines` 9101 and 9102; b2345f88, 8 cores each of an idle machine | Both pass, with 42 and 0 allowed misses |
| `region-loss` 502; b2345f88, 16 cores of that machine | Passes, with 18 allowed misses |
| `region-loss` 502; af1798f3, 8 busy cores | Fails: reach 0.82 in its last window. The cores were 80% busy, and the host's limit queued newcomers. eadf337b fails there too, with 0.89 and 3 lowered viewers |
| The same without the host's limit | The cores saturate, and 62,470 segments are missed |

**Not taken:** a central relay that replaces a silent parent sends no heartbeats while its link is full. In the run with 41 misses, those read were viewers that had just failed over to central relays. They got heartbeats and no media for up to 4 s,
while the subscribers' backlog took the link. With the option they left in time, crowded onto the one penalized edge that was running, and missed there: 75 instead of 16 on the harsh copy's seed 5.

**Left.** That case, and the lack of capacity above. Also a false verdict: on a host with 14% idle, an edge that was late behind a parent's pause took itself for short of CPU, and 141 viewers were lowered.
Such lateness is the link's only above 25% idle. Whether the writer has waited for the link's pacing would tell better than the host's idle share.
