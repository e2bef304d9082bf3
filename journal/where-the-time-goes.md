# Where the time goes

## The main job at full size, on 0001eadc

One run. The machines are virtual and shared, and differ in speed by up to a factor of 2.

`full-scale.yaml`, seed 108, on 127 hosts of 8 cores: 2 `directory`, 8 `origin`, 11 `central`, 6 `broadcaster`, 100 `edge+cloud+viewer`, with packets batched for 20 ms.
It has 1% of the bytes and no TLS. **The run failed, and was void.** 2.19 million viewers and 39,972 sellers were on at once, with goodput 0.950 and reach 0.946. No acknowledged segment was lost and none was out of order.
3.29 million segments of 392 million were missed, and 8,145 sessions were dropped. Roughly 70% of the misses came after 240 s, when one host of simulated sellers lost half of its CPU; those are the laboratory's.

| Until | Seconds | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Nobody waits, from the opening | 62 | 49 | The whole quota is ordered after 2 s. About 48 relays were needed, and the 60 fastest boot within 47 s |
| 98% have the requested rendition | 101 | 67 | The same; about 120 were needed, and those boot within 65 s |
| The last cloud relay is returned, from the start of the fall | 36 | about 12 | Demand fits the owned relays after 7 s, and a drain takes about 5 s. The policy waits 20 s on purpose |

| Phase | Machines | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, s after the opening | 600 | 12.0 | 13.0 | 14.0 | No tail: they wait for the arrivals |
| A cloud relay that later booted is ordered | 121 | 10.7 | 18.3 | 20.2 | The forecast looks only 5 s ahead |
| It has booted | 121 | 67.6 | 94.0 | 103.7 | Ordered late, and a slow boot |
| It is 90% reserved, s after its boot | 121 | 12.1 | 17.5 | 64.0 | Probably retry hints and the pace of moves; not traced |
| It is returned, s after the fall began | 121 | 30.0 | 34.5 | 36.0 | The policy's wait |

A segment arrives 0.56 s after the end of its capture at the median, and 1.19 s at p99. A join is answered within 0.41 s at p99, and the wait including the queue is 41.6 s.

| Hosts, from 70 to 190 s | Computing (user) | Kernel, mostly sending | Waiting for disk | Stolen by the hypervisor | Idle | Cores of the nodes; cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- |
| Edges and cloud relays, with their viewers | 10% | 27% | 0% | 9% | 53% | 85; 73 |
| Central relays | 13% | 34% | 0% | 8% | 46% | 19; 22 |
| Origins (disks 13% busy) | 11% | 16% | 0.7% | 8% | 64% | 10; 6 |
| Directory (disks 24% busy) | 8% | 7% | 0.2% | 7% | 78% | 1.8; 0.3 |

The laboratory itself took 78 cores for clients, 85 for batching packets and 29 for the hosts' tunnels. From 85 s on the edges had reserved 94 to 98% of their admission limits. So the fleet waits, for boots, and its links are the limit.

**The misses come from slow machines.** In every 10 s, 5 to 13 of the 100 edge hosts lost over a quarter of their CPU, although all had passed a test minutes before. 44 of 46 expired leases were on three hosts.
The system kept refilling them: one edge's viewers went 3,367, 71, 2,177, 765, 2,828, 471, 2,400, 442, 2,477, 3 within 95 s. A starved central relay lost its sellers at 140 s, and had 2,400 subscriptions again at 150 s.
When the sellers' host starved, up to 4,700 sellers moved to edges, which could not help them.

## What follows from it

| Finding | Kind | Work that it calls for |
| --- | --- | --- |
| The misses are on slow machines, which are emptied and refilled | The tail | Remember a node's health, and move its work away for longer |
| Machines are half idle while the queue stands, and cloud relays are ordered 11 s late | Waiting | Order earlier, and fill a relay as it boots |
| From 85 s on the links are 94 to 98% reserved | The limit | Nothing in the software, except the reserve and its margin |

The three milestones are at 1.3, 1.5 and 3 times their limits. The run's failure matters more than those, so slow machines come first.
These tables were made by scripts. `vokalo simulate` and `vokalo verify` now print the same for every run.

## `slow-machines`, from the run's own tables

Seed 504, on 8 cores of a shared AMD EPYC machine, on a build that was being fitted with health scores. It passed.
There is no cloud, so a queue stays. The hosts are two thirds idle. Most of the lost share is above the admission limit, which penalised edges lower.

The surge from 5 s, in seconds:

| Until | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| 98% are admitted | never | 0 | Every link is full, all who accept it start low, and the whole quota is ordered after 2 s or when announced |
| 98% have their rendition | never | never | The same, at the requested renditions |

Phases, in seconds:

| Phase | Machines | Half | 90% | Last | The last one |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, after the opening | 50 | 21.0 | 21.0 | 23.0 | edge-2-10; its host was 74.9% idle and 0.2% stolen |

Single requests, in seconds:

| Request | Median | p99 | Worst |
| --- | --- | --- | --- |
| A join is answered | 0.02 | 0.27 | 1.30 |
| The first segment arrives, the queue included | 0.04 | 40.50 | 52.65 |
| A segment arrives, after the end of its capture | 0.57 | 1.19 | 3.22 |

The hosts' time from 5 to 100 s:

| Hosts with | Count | Computing | Kernel | Waiting for disk | Stolen | Idle | Disk busy | A quarter stolen for 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| central, directory, edge, origin | 1 | 15.8% | 17.0% | 0.0% | 1.2% | 66.0% | 1.5% | 0 |

The processes' time then, in cores:

| Processes | Running | Waiting for a core |
| --- | --- | --- |
| central | 0.28 | 0.19 |
| clients | 0.46 | 0.11 |
| directory | 0.17 | 0.11 |
| edge | 1.23 | 1.74 |
| launcher | 0.03 | 0.01 |
| origin | 0.10 | 0.06 |

The demand that the live edges and cloud relays hold, from 5 to 100 s:

| Share | Of it |
| --- | --- |
| Delivered on time | 78.2% |
| Reserved, but not delivered on time | 0.3% |
| Free while viewers queue | 0.1% |
| Free while viewers join or wait for an upgrade | 5.3% |
| Above the admission limit: the failover reserve and the margin | 16.2% |

Segments that were not on time, allowed ones included: the most by 5 s:

| By 5 s | Segments | Due, s | Most in one second | That host: stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| 45 | 43 | 45 to 46 | 22 at edge-1-14, 46 s | 0.4% | 67.4% |

Segments that were not on time, allowed ones included: the most by relay:

| By relay | Segments | Due, s | Most in one second | That host: stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| edge-1-14 | 43 | 45 to 46 | 22 at edge-1-14, 46 s | 0.4% | 67.4% |
