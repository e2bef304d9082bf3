# The main job at full size, with health scores and the site's budget

## Question

Health scores, failure domains, second feeds, regional copies and the site's budget have run only on one machine, with at most 150 edges.
So have the rule that excuses a stalled load worker, and the tables of time. One machine cannot hold 600 edges, nor show what
a tenth of the machines being slow does to them. `where-the-time-goes.md` has the last run, which missed 3.29 million segments.

1. Does `full-scale.yaml` pass on hosts that were not selected for being quiet? If not, what causes each miss?
2. Do the new mechanisms cost goodput, or time to capacity, that one machine did not show?

The layout is the last run's, with ten hosts for the sellers in place of six: 131 hosts of 8 cores.
A rehearsal on 7 hosts checks the scripts and the laboratory first.

## Rehearsal and first run, on 2c698d7f

The rehearsal, with 18 edges and 67,000 viewers, passed on one machine and on 7 hosts. The first start at full size failed before any client: I had allowed 45 s, and half of the hosts' load workers
were still planning their demand. The same hosts then ran with 95 s. All of it cost 219 core-hours.

**Seed 108 was void, and would have failed.** Stalled load workers excused 0.0069 of the viewer-seconds, where 0.005 is allowed, and with them 830,909 misses and 14,111 drops.
Beyond those, 16,605 segments of 392 million were missed, 1,955 sessions were lowered and 17 dropped. Goodput was 0.860 and 0.829, below 0.90, and reach 0.946.
2.21 million viewers and 39,920 sellers were on at once. No acknowledged segment was lost, and none was out of order.
The hosts are virtual and shared, and one was three times slower than its neighbour with no steal time. The run has 1% of the bytes and no TLS.

| Until | Seconds | Limit | How the limit is counted |
| --- | --- | --- | --- |
| 98% are admitted, from the opening | 67 | 42 | The quota is ordered after 2 s, and the fastest boots take 40 s. Edges keep their failover reserve |
| 98% have their rendition | never | 67 | The same; about 110 relays are needed, and those boot within 65 s |
| The last cloud relay is returned, from the start of the fall | 36 | about 12 | Demand fits the owned relays after 7 s, and a drain takes 5 s. The policy waits 20 s on purpose |

| Phase | Machines | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, s after the opening | 600 | 11.0 | 13.0 | 17.0 | They wait for the arrivals |
| A cloud relay that later booted is ordered | 91 | 12.3 | 97.2 | 103.2 | Launches waited for one slow provider host |
| It has booted | 91 | 91.7 | 145.8 | 151.9 | Ordered late |
| It is 90% reserved, s after its boot | 66 | 6.7 | 13.3 | 17.2 | Not traced |
| It is returned, s after the fall began | 91 | 30.7 | 35.2 | 36.2 | The policy's wait |

A segment arrives 0.41 s after the end of its capture at the median, and 1.11 s at p99. A join is answered in 0.06 s and 0.45 s, and the wait including the queue is 39.7 s at p99.

| Hosts, from 70 to 210 s | Computing | Kernel, mostly sending | Waiting for disk | Stolen | Idle | A quarter stolen for 10 s | Cores of the nodes; cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 with edges, cloud relays and viewers | 11% | 29% | 0% | 4.5% | 56% | 11 hosts | 88; 52 |
| 11 with central relays | 15% | 37% | 0% | 4.5% | 44% | 2 | 20; 23 |
| 8 with origins (disks 11% busy) | 14% | 18% | 0.8% | 7.4% | 60% | 3 | 12; 7 |
| 2 with the directory (disks 11% busy) | 11% | 8% | 0.2% | 4.6% | 77% | 1 | 2.1; 0.3 |

The laboratory took 79 cores for clients and 91 for batching packets. So the fleet mostly waits, for boots, and the misses are a tail.

### Causes

| Loss | Evidence | Cause |
| --- | --- | --- |
| Goodput | The target was 121 instances after 15 s, but only 60 had been launched after 55 s | Each launch listed all 100 provider hosts under one mutex, and one host took up to 10 s to answer. After the leader's pause, the new leader ordered nothing for 20 s, until that host had answered once |
| About 75% of the misses | Steal time rose from 3% to 36% or more within a second. One cloud relay then had 8,880, 8,768, 7,339, 4,579, 2,381 and 1,068 viewers in successive seconds, and 5,783 misses | A full relay notices only when its writes are 1.3 s late, and then sheds in steps. It ends nearly empty anyway |
| About 12% | An edge on the slow processor was emptied, had 3,256 viewers again 15 s later, and failed again | The slow start forgets the CPU supply that the relay had measured |
| The rest, and the drops | Edges at penalty level 6 kept 700 to 1,400 viewers for a minute, and queued resumes. Handoffs went to neighbours on the same host | Their host lost 60% of its CPU for 100 s, and they could not reach the directory. Its load workers stalled too, which is probably most of the excused share |
| 1,900 of the lowered sessions | Six edges of one host stalled at 208 s | The rule for failures in a row took 1% of the fleet for a large loss |

No miss was traced to a parent, an origin or the tree. Central relays and origins on hosts with 40% of steal time cost nothing.

Wrong guesses: that a provider's calls are too cheap to matter, and that the laboratory's 100 provider hosts were no part of the test. Their client is the product's.

| Option for the launches | Outcome |
| --- | --- |
| Serve the scenario's whole cloud from one provider | Not built. It would hide the fault from operators who list several URLs |
| Give a list a short timeout | Not built. A host that is always slow would never give a complete list, and no record could be removed |
| Launch by the latest list, concurrently, and let a new leader scale on a partial one | Chosen |

## Question of the second run

Do the fixes of the first run's causes hold at full size, on a new seed? Does the queue end within 55 s of the opening, and do 98% have their rendition within 85 s?
The rehearsal is `flash-sale` on 8 hosts. It checks launches over several provider hosts, and has the tightest limit on node-seconds.
