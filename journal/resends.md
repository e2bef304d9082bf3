# Resends, and a full ingress

A cut of the site's link of 10 s left about 3 s of each broadcast out of its recording. [Shared links](../docs/internals/shared-links.md#resends) has the present rule.

## The deadline was the fault

Three designs tried to resend faster, because a broadcaster discarded each segment 90 s after its capture. The site's ingress reports no rate, so a
gateway can find its room only by filling it, which the budget of recovery forbids. The deadline had no purpose: acknowledged segments leave the buffer,
so at the time of the loss it held about 3 s of media. It now holds 90 s of unacknowledged media of any age, in the same memory. Any positive share
then stores everything, and a constant 8% replaces the schedule, its probe, and the limit on the gateway's egress.

| Considered | Why not |
| --- | --- |
| 8% for every backlog | A lone phone that stalls for more than 8% of the time would fall behind for good. The halls report their room, so it can be used |
| The hall grants each resend | It needs a new frame and a fallback for older halls, and does not know the site's ingress either |
| Resends that a leaving broadcaster pays with its unused live rate | Two such broadcasters of 200 would exceed the budget. They go first within it instead |

The price is time: a cut of 10 s takes about 140 s to store, and a broadcaster that is killed meanwhile loses its part.

| Check | Before | After |
| --- | --- | --- |
| `acked_share` of `site-uplink.yaml` with one cut of 10 s, real processes | 0.968 to 0.971 at 140 s | 0.996 at 195 s; 188,188 of 188,343 segments acknowledged |
| Failures among the 72 seeds with shared links from 0 to 1,151 | 5 | 7, none on the site's ingress or on `backlog_is_stored` |

Those seeds fail on the site's egress, or in a failover of the tree. With one throttle or cut of that link in each of 32 runs, 4 failed with either build.

Expiry by age fails 7 of the first 16 seeds with shared links, and so does lifting the 8%. A share of 2% fails none, because the next fault comes before
the shortfall exceeds the invariant's slack. The rate is left to `TestEverySegmentOfALongCutIsAcknowledged`.

## The probing rule

Commit db3a7e6 let the share rise until a link queued. It was reverted: at least 10 of the 24 seeds with shared links from 200 to 583 failed with it,
8 on `recovery_has_a_budget`. The next two sections describe it.

## Why a higher share had not helped

Four limits applied at once: the schedule of 2, 6 and 15%, 15% of the gateway's egress, 60% of the halls' spare ingress, and a division of that by live traffic.
A hall counts resends as load, so by arithmetic 60% of the spare settles at 37% of the room. A request for an expired segment was also charged in full.
One share, which rises while the links have room and falls while one queues, replaced all four.

## Options

In the deterministic simulator, with 200 sellers and an end at 130 s. A cell has the segments that were lost or still waiting then.

| Fault and load | Schedule | Rise of 15 points a second | Chosen gains, 25 ms | The same, 15 ms |
| --- | --- | --- | --- | --- |
| Cut of 10 s, site's ingress 70% | 7 | 0 | | 0 |
| Cut of 10 s, site's ingress 90% | | 926 | 100 | 96 |
| Cut of 30 s, site's ingress 60% | 3,758 | 0 | 0 | 1,455 |
| Cut of 30 s, halls 60% | 3,653 | 0 | | 0 |
| Both halls down for 10 s, halls 70% | 613 | 0 | | 0 |
| One hall down for 30 s, or one seller for 60 s | | 0 | | 0 |

In the first column all sellers had started in one instant, which is harder: the second design then left 133 and 141 in the two rows that the halls bind.

| Attempt | Result |
| --- | --- |
| A rise of 15 points a second | 6 of 16 seeds with shared links broke `recovery_has_a_budget`. A queue shows about a second after its cause |
| A baseline of delay that may rise by 10 ms a second, as before | It hides a queue that builds slowly. It now rises by 1 ms |
| A threshold of 15 ms | Fewer breaches of the budget, but data is lost with distant sellers, as above. Stored data comes first |
| 25 ms on the links to the halls too | Seed 155: a full edge resent one segment in 10 s, since its own link always queues. It passes with 50 ms |

With real processes, `site-uplink.yaml` with one cut of 10 s at 40 s and an end at 140 s had an `acked_share` of 0.992, after 0.968 to 0.971. No loss is about 0.993.
A second run was void: its machine was late from 12 s on, before the cut.

## Degrading by audience

The site's ingress is overloaded for 34 s. A cell has the reach of the sale, and that of all viewers.

| Lag at which a broadcaster skips | 115% load | 130% load |
| --- | --- | --- |
| 1 s for all | 0.73, 0.82 | 0.72, 0.71 |
| 0.75 s, and 0.25 s for each doubling of the audience; chosen, as the smaller change | 0.99, 0.95 | 0.98, 0.85 |
| 0.4 s and 0.35 s | 0.99, 0.95 | 0.98, 0.89 |

## Ablations

Misses above the allowance in one deterministic run of `site-uplink`, which had 68 with every rule.

| Rule removed | Misses | Other results |
| --- | --- | --- |
| Only the most watched streams catch up | 455 | |
| A silent broadcaster writes nothing | 104 | |
| A gateway with silent broadcasters takes no move | 63 | 611 moves instead of none |
| A broadcaster skips after a long silence | 47 | 3 of 9 seeds fail, against 2 |
| A quarter of the broadcasters keeps an ingress late | 52 | 2 of 9 seeds fail |
| The parents' late ingest counts at other gateways | 68 | 0 of 9. Without this and the previous rule, seed 100 had 284 misses |

The last three were candidates for deletion. Cuts had been the wrong test for two of them, which matter on a full ingress. A cell has the missed segments of
200 sellers' viewers, and the runs that broke an invariant.

| Runs | Every rule | Without the quarter | Without the parents' late ingest |
| --- | --- | --- | --- |
| 30 cuts of 1 to 10 s, ingress 70 or 90% used | 34,475, 0 | 34,475, 0 | 34,478, 0 |
| 15 with the ingress at 105 to 130% | 4,771, 3 | 5,401, 7 | 4,795, 4 |
| 8 surges to 300 sellers, on full central relays and an ingress 85% used | 2,510, 0 | | 4,230, 7 |

Both stay. So does the skip after a long silence, which was not measured again. At 105%, broadcasters that replace a slow connection repeat up to a fifth
of the link for a second, which is what broke the budget in the two runs that were traced with every rule.

## A failed central relay on a full ingress

The seeds did not pause a central relay while the ingress was 90% used. The stated reason was that its broadcasters move to edges, which send two copies.
With one of three paused for 1 to 10 s, up to 15 of 200 did, and they broke nothing. The 2 failures in 20 runs were the meter's: it counted the chunks that the
relay read on waking as duplicates of that second, although they had crossed the link before their repeats. Counted on arrival, 0 of 24 runs fail, and the seeds now
include that fault. A pause of 30 s also sends new broadcasters to edges, and 1 of 16 such runs missed segments. That remains.

## Two scenario failures that did not repeat

`split-ownership` had a reach of 0.995 and 0.993 on three machines, with 48 and 83 s between the sale's entry and the first client. An initial instance is held for
90 s. After that, a sale whose bitrate no stream gives counted as no demand, and the autoscaler returned the instances. That is the likely cause of the
earlier 0.906, and such a sale now stops the scale-in. Both runs failed by 4 and 24 missed segments after the pause of a central relay.

`flash-sale` with its 2,000 sellers and 16,000 viewers had an ack p99 of 0.33 s. The disk of the four origins wrote 40 MB/s and was busy for under a fifth of the time.
The cause of the earlier 1.43 s is unknown.
