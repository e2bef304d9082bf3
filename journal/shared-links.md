# Shared links

The first release collapsed when the site's link was cut for a second, and stayed so. [Shared links](../docs/internals/shared-links.md) describes what replaced its rules.

## What amplified

Every failover rule assumed that one node is slow and the others have room. Behind one link all sources are late together, so
routes moved with their catch-up, late streams got a second source, edges pulled from the origins, and viewers moved to central relays.
Each of these added load to the link that had caused the lateness. In the deterministic simulator, `site-uplink` then missed
307,692 segments and dropped 2,517 sessions, and its reach never returned above 0.42.

## Loads and cuts

The deterministic simulator ran the cluster of `site-uplink` (1,000 broadcasters, 7,750 viewers), with the site's egress sized to each load, and one cut at 45 s.
Each cell has the seconds from the cut's end until reach stays at 0.98, and the peak offered load. That is the steady load plus the most that
duplicates, catch-up and moved viewers took in one second, as shares of the link. It leaves out live media that waits. "Never" means not by 80 s, when the run ends.

Before, at `d30dfa3`:

| Load | 0.5 s | 1 s | 3 s | 5 s | 10 s |
| --- | --- | --- | --- | --- | --- |
| 50% | 0 s, 101% | never, 123% | never, 137% | never, 131% | never, 115% |
| 70% | never, 126% | never, 143% | never, 156% | never, 149% | never, 143% |
| 80% | never, 134% | never, 144% | never, 167% | never, 163% | never, 160% |
| 90% | never, 139% | never, 158% | never, 173% | never, 170% | never, 166% |

After:

| Load | 0.5 s | 1 s | 3 s | 5 s | 10 s |
| --- | --- | --- | --- | --- | --- |
| 50% | 0 s, 50% | 2 s, 50% | 7 s, 54% | 5 s, 52% | 3 s, 53% |
| 70% | 0 s, 70% | 2 s, 71% | 7 s, 76% | 5 s, 73% | 3 s, 78% |
| 80% | 0 s, 80% | 2 s, 81% | 7 s, 85% | 5 s, 83% | 3 s, 88% |
| 90% | 0 s, 90% | 2 s, 92% | 7 s, 94% | 5 s, 96% | 3 s, 96% |

No session was dropped. A cut of 3 s is the slowest, and alone cost some viewers more than its seconds and three segments: 37 to 70 misses in all.
At `69ac953`, before links were paced and newcomers waited for a relay that is reconnecting, no cell took more than 4 s, and the highest peak was 101%.

## Steps, and what each left

Misses are those above the scenario's allowance, with real processes on one machine of 8 cores.

| Step | `site-uplink` | What remained |
| --- | --- | --- |
| Moves only to something better, one budget, and a queue in the process | 1,351 misses, 27 sessions | The backlog kept the link full for many seconds, and looked like a shortage |
| Trim a backlog that drains slowly | 2,453 to 8,264 misses | After 3 s, the broadcasters' backlogs filled the halls' ingress for 8 s |
| Only the most watched streams catch up at the gateway | 115 to 211 misses | The broadcaster, the gateway and the trim each dropped a segment of one stream |
| Each of these counts what the stream has already lost | 21 to 523 misses, in half of the runs under 80 | A connection that loses a retransmission in the full queue delivers nothing for a further second or two |
| Pace each link at 1.1 times its rate after a cut | 74 to 107 misses | `site-blip`, whose broadcasters are not cut, rose from about 4 passes in 10 to 11 in 12. Heartbeats alone missed some cuts of a second, so stalled links count too. In `site-uplink` a few streams still lose a third segment, some at every edge |

## What did not help

| Attempt | Result |
| --- | --- |
| Free moves from any parent that lags by 1.2 s while three quarters are healthy | `site-uplink` missed 119 and 224. In a shortage these moves broke the budget in a fifth of the seeds |
| Sparing the stream with the most viewers per byte | A sale with three renditions ranks below a small stream with one. The trim goes by audience |
| Limiting resends for a fixed minute | A 10 s cut's resends outlast it, and then took 32% of the ingress |
| Holding a backlog for 200 ms after a stall | The share of failed runs did not fall |
| Taking subscribers for silent after 550 ms | They send a heartbeat every second, so central relays refused newcomers and moves in normal operation |
| Taking any source's report of unsteadiness as evidence | Edges that had once been parents kept each other unsteady for good |

## Resends after a long cut

At a fixed 6% of live media, the 90 s of a broadcaster's buffer hold a cut of about 5 s. `site-uplink.yaml` with one cut of 10 s at 40 s, and an end at 140 s:

| Share of live media | `acked_share`, where no loss is about 0.993 | Seeds 0 to 1,639 |
| --- | --- | --- |
| 6% | 0.952 | |
| Growing by 1% a second until most chunks wait 25 ms | 0.971, 0.970 | Six more break the budget: a link that is nearly full queues before the growth stops |
| The same, up to 15%; chosen | 0.968, 0.971 | Those six pass |

By arithmetic the last should have stored all of it. Since no limit at all did no better, the limit is not what binds. Short queues may reset the growth; that was not traced.

The audit then found a gateway with one broadcaster, whose backlog of 15 segments was acknowledged at one in 17 s: a share of a few streams is next to nothing.
At the highest share, a shard may now resend one whole stream.

## How the budget is judged

The aim was a tenth in any second. A single failover is not paced, and fills a link that is 90% used before any relay can see a queue: a paused
central relay's broadcasters repeated 22% of the ingress for one second. The seeds therefore exempt a queue's first second, and judge a tenth over 3 s.

## A simpler trim

Its order of sending is part of [the paced backlog](paced-backlog.md), which mended the cut of 1 s.

The trial replaced the drain meter, the leads and the straggler rule by one trim: after a shared cut, or 3 s of lateness, subscriptions with fewer than
8 viewers drop their backlog, up to two segments. Each cell is one run with real processes on 8 cores, and counts misses above the allowance.
The first two columns repeat the 1 s cut of each scenario.

| Variant | `site-blip`, 3 cuts | `site-uplink`, 4 cuts | `site-uplink`, seed 300 |
| --- | --- | --- | --- |
| `ea55010` | | | 86 |
| Each stream skips to its newest segment at its turn | 50, in one cut | 265 | 73 |
| The trim, without pacing | 5,400 | | |
| The same, without the straggler rule | | 5,651 | |
| The trim, paced at the streams' rate | 3 | 635 | |
| The same, without the straggler rule | | 99 | |
| Broadcasters skip nothing for 2.5 s after a cut, and unsteady subscribers no longer cause a trim | 0 | 28 | 956, and 4 sessions |
| The gateway and the trim avoid a third loss | | 6 | 1,381, and 7 sessions |

- Dropping the backlog does not replace pacing. Without it the shared queue dropped 35,393 packets, against 2,879.
- The straggler rule causes third losses. It moves streams 1.8 s after the cut begins, and their new subscriptions do not know the earlier losses.
- `limitCursor` can discard a cursor when two parents are late by chance. That is the suspected cause of the misses in `starved`.
- The whole scenario became worse. In the run with 956 misses, a second wave of subscriptions and late links began 6 s after the cut had ended.
  Failback is the suspect; it was not traced.

## Scenario results of earlier commits

On virtual machines with 8 AMD EPYC cores, with `vokalo simulate scenarios/NAME.yaml`. The runs on three machines used `--hosts` and `--batch-interval 10ms`.

| Scenario | Machines | Result |
| --- | --- | --- |
| `push-surge`, seeds 501 to 503 | 1, with 12 cores | Passes, with reach 0.951 to 0.967 at the peak. [The journal](site-shortage.md#the-sweep) has other rates of the link |
| `site-uplink`, three seeds | 1 | [Passes](../docs/performance.md#scenarios) |
| `seller-surge`, seeds 1203 to 1205 | 3 | Passes, with reach 0.994 and an ack p99 of 0.36 to 0.38 s. Earlier builds missed 2 to 6,803 segments on such machines |
| `origin-overload`, seeds 109 to 111 | 3 | Passes, with reach 0.994 and an ack p99 of 0.26 to 0.42 s. 65% of the demanded segments are acknowledged; the other sellers are queued |

`swipe-feed` passes on seeds 505 to 507, on 16 cores, with a reach of 0.904 to 0.908. It takes 0.36 to 0.37 site bits for each delivered bit, and a perfect regional tree 0.30.
With 12 regions and no limit on the site's link, that is 0.57 against 0.51. It can fail on 12 cores or fewer, or on a busy host. [The journal](regional-copies.md#passing-swipe-feed) has every run.

The recovery times in this file were measured before backlogs were [paced to their end](paced-backlog.md).
