# Shared links

The first release collapsed when the site's link was cut for a second, and stayed so. [Shared links](../docs/shared-links.md) describes what replaced its rules.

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

After, at `69ac953`:

| Load | 0.5 s | 1 s | 3 s | 5 s | 10 s |
| --- | --- | --- | --- | --- | --- |
| 50% | 0 s, 50% | 1 s, 50% | 4 s, 54% | 1 s, 52% | 2 s, 54% |
| 70% | 0 s, 70% | 2 s, 70% | 4 s, 77% | 1 s, 74% | 2 s, 76% |
| 80% | 0 s, 80% | 2 s, 82% | 3 s, 85% | 1 s, 85% | 2 s, 90% |
| 90% | 0 s, 90% | 3 s, 91% | 4 s, 94% | 1 s, 100% | 2 s, 101% |

No session was dropped. A cut of 3 s is the slowest, because some links time out and others resume with their backlog. It alone cost some viewers more than
its seconds and three segments, 62 to 255 misses in all.

## Steps, and what each left

Misses are those above the scenario's allowance, with real processes on one machine of 8 cores.

| Step | `site-uplink` | What remained |
| --- | --- | --- |
| Moves only to something better, one budget, and a queue in the process | 1,351 misses, 27 sessions | The backlog kept the link full for many seconds, and looked like a shortage |
| Trim a backlog that drains slowly | 2,453 to 8,264 misses | After 3 s, the broadcasters' backlogs filled the halls' ingress for 8 s |
| Only the most watched streams catch up at the gateway | 115 to 211 misses | The broadcaster, the gateway and the trim each dropped a segment of one stream |
| Each of these counts what the stream has already lost | 21 to 523 misses, in half of the runs under 80 | A connection that loses a retransmission in the full queue delivers nothing for a further second or two |

## What did not help

| Attempt | Result |
| --- | --- |
| Free moves from any parent that lags by 1.2 s while three quarters are healthy | `site-uplink` missed 119 and 224. In a shortage these moves broke the budget in a fifth of the seeds |
| Sparing the stream with the most viewers per byte | A sale with three renditions ranks below a small stream with one. The trim goes by audience |
| Limiting resends for a fixed minute | A 10 s cut's resends outlast it, and then took 32% of the ingress |
| Taking any source's report of unsteadiness as evidence | Edges that had once been parents kept each other unsteady for good |

Holding a backlog for 200 ms after a stall lowered the misses of a failed run, but not clearly the share of runs that fail.

## How the budget is judged

The aim was a tenth in any second. A single failover is not paced, and fills a link that is 90% used before any relay can see a queue: a paused
central relay's broadcasters repeated 22% of the ingress for one second. The seeds therefore exempt a queue's first second, and judge a tenth over 3 s.
