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

The rehearsal passed (`order-sooner.md`).

## Second run, on ecd4edf0

**Seed 4817 was void, and would have failed by much more.** Stalls excused 0.0133 of the viewer-seconds, and with them 2.27 million misses and 38,952 drops. Beyond those, 584,287 segments of 373 million
were missed, 166,195 sessions were lowered and 5,184 dropped. Goodput was 0.886 and 0.923, reach 0.890, the join answer's p99 1.09 s, and the cloud cost 32,517 node-seconds of 30,000.
No acknowledged segment was lost, and none was out of order. It cost 187 core-hours.

The layout was the same, but the hosts were three times as noisy: 64 of the 100 edge hosts lost a quarter of their CPU for 10 s, against 11. That is far beyond the target's tenth,
so the two runs do not compare their builds. Neither question of this run was answered.

| Until | Seconds | Limit |
| --- | --- | --- |
| 98% are admitted, from the opening | First at about 74; a queue stood again from 114 until the fall | 42 |
| 98% have their rendition | never | 67 |
| The last cloud relay is returned, from the start of the fall | 40 | about 12 |

| Phase | Machines | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, s after the opening | 600 | 12.0 | 13.0 | 16.0 | A host with 46% of steal time |
| A cloud relay that later booted is ordered | 201 | 3.7 | 39.7 | 92.4 | They replaced penalised edges and cloud relays |
| It has booted | 201 | 71.7 | 99.7 | 145.4 | Ordered late |
| It is 90% reserved, s after its boot | 199 | 9.8 | 15.3 | 28.6 | Not traced |
| It is returned, s after the fall began | 191 | 33.4 | 37.9 | 40.6 | The policy's wait |

A segment arrives after 0.42 s at the median, and 1.56 s at p99. The wait including the queue is 54.6 s at p99.

| Hosts, from 70 to 210 s | Computing | Kernel | Waiting for disk | Stolen | Idle | A quarter stolen for 10 s | Cores of the nodes; cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 with edges, cloud relays and viewers | 13% | 33% | 0% | 13% | 41% | 64 hosts | 124; 246 |
| 11 with central relays | 16% | 35% | 0% | 11% | 39% | 5 | 22; 33 |
| 8 with origins (disks 15% busy) | 16% | 21% | 0.7% | 14% | 49% | 6 | 14; 15 |
| 2 with the directory (disks 14% busy) | 10% | 8% | 0.2% | 6% | 76% | 1 | 2.1; 0.4 |

The launches no longer waited: 140 were recorded 4 s after the opening, on hosts that were slower than before.

### Causes

| Finding | Evidence | State |
| --- | --- | --- |
| **A full link passes for a shortage of CPU, and that spreads** | 599 of 600 edges were penalised. Of 1,788 verdicts that the CPU supply had fallen, 520 were on hosts with under 10% of steal time and over 20% idle; the first run had 15 of 153. One such edge was filled to its resume limit, wrote 1.33 s late, and shed 17% of its viewers onto other full reserves | The cause is inferred from the logs, and was not reproduced. Late writes on a full link are now no shortage while the host has idle cores; that has only a unit test |
| Penalties withheld a fifth to a quarter of the edges | Their limits summed to 2,240 to 2,630 MB/s of 3,155 from 116 s until the fall. The autoscaler made up for it until its quota ended, which is the excess of node-seconds | Follows from the first |
| A slow host stays saturated by its clients' reconnects | Four hosts opened 4 to 6 times the usual connections, had under 5% idle, and overflowed the laboratory's UDP buffers. Viewers that began at their edges had half of the misses from 160 to 190 s | Partly the laboratory's: its viewers share a host with their edges |
| Edges had 10% of their limits free beside a queue of 500,000 | From 92 to 104 s | Not traced; probably the holds after failures |
| Long-tail streams missed 57,000 segments at 90 s | Five central relays were penalised at 89 to 93 s, and one cut its link to 20 Mbit/s | Not traced further |
| The autoscaler's target went 108, 1, 5, 112 in four seconds | A tick that was a millisecond late halved a window of one second. No boot was cancelled for it | Fixed, with a test |

## Evacuating at the first shortage

The first run suggested that a starved relay should hand off everyone at once. Commit c650ab94 does so for a relay with 500 clients. It was tried on 16 edges with 940 viewers each,
on shared cores, by moving relays to one core beside a busy loop for 7 s.

| Starved | Misses when only the excess moves | When everyone moves |
| --- | --- | --- |
| Four edges, one after another | 25; 103 | 0; 3,363, nearly all while the whole machine lost a quarter of its CPU |
| All 16 together | 82,693; 63,143 (void) | 176,387 (void); 78,126 (void) |

It helps one relay, and makes a shared shortage worse. It was reverted, and the second run shows how likely a shared shortage is.

## Question of the third run

In the second run, full links passed for a shortage of CPU, and 599 of 600 edges were penalised. The fix, 4089b56a, has only a unit test, and one machine cannot hold the fleet in which the loop spread.
Is the loop gone at full size, and what breaks promises now?

One run of `full-scale.yaml` on 463e1270, with seed 7351 and the second run's layout, on hosts that are not selected. The result counts whatever it is.
The loop is present if verdicts of a fallen CPU supply are again common on hosts with under 10% of steal time and over 20% idle: 520 of 1,788 in the second run, 15 of 153 in the first.

## Third run, on 463e1270

**Seed 7351 was void, and would have failed: the directory had no stable leader from 74 s to the end.** No cloud relay was launched, at most 7,695 of 40,000 sellers were on air,
and 410,000 to 500,000 viewers queued from 90 s until the fall. The second run's loop did not appear, under conditions that do not prove it gone.

Stalls excused 0.0178 of the viewer-seconds, and with them 3.25 million misses and 56,535 drops. Beyond those, 1,185,174 segments were missed against 340 million on time, 15,430 sessions were lowered and 7,774 dropped.
Goodput was 0.718 and 0.575, reach 0.794, the acknowledged share 0.22 where 0.97 is required, and the join answer's p99 7.1 s. At most 1.78 million viewers were on at once.
No acknowledged segment was lost, and none was out of order. It cost 192 core-hours.

| From 70 to 210 s, unless stated | First run | Second | Third |
| --- | --- | --- | --- |
| Edge hosts that lost a quarter of their CPU for 10 s, of 100 | 11 | 64 | 64 |
| Steal time of the edge hosts | 4.5% | 13% | 14% |
| Steal time of the two directory hosts | 4.6% | 6% | 24% |
| Share of the edge hosts' seconds that were quiet: under 10% of steal time and over 20% idle, over 3 s | 88% | 58% | 52% |
| Edges' verdicts of a fallen CPU supply, in the whole run | 153 | 1,788 | 1,332 |
| Those on a quiet host | 15 | 520 | 21 |
| Edges penalised, of 600, in the whole run | 99 | 599 | 438 |
| Handoffs in the whole run, millions | 0.99 | 3.73 | 0.68 |
| Changes of the directory's leader in the whole run | 1 | 1 | 79 |

### Is the loop gone?

On edge hosts as noisy as the second run's, verdicts on quiet hosts fell from 29% to 1.6%. Penalties peaked at 90 to 100 s and then declined; in the second run they rose again from 170 s.
The remaining penalties follow the hosts: 390 of the 438 edges were on hosts that lost a quarter of their CPU for 10 s.

But the edges ran without a stable directory, without cloud relays and with a fifth of the sellers. In the second run most verdicts on quiet hosts came after 170 s, with the cloud relays up, and this run never reached that state.

### Where the time goes

Neither 98% admitted (limit 42 s) nor 98% at their rendition (limit 67 s) was reached. There is no table of phases: no cloud relay existed, and the directory's samples of the nodes end at 71 s.
A segment arrives after 0.41 s at the median, and 2.04 s at p99. The wait including the queue is 125 s at p99.

| Hosts, from 70 to 210 s | Computing | Kernel | Waiting for disk | Stolen | Idle | A quarter stolen for 10 s | Cores of the nodes; cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 with edges and viewers | 16% | 34% | 0% | 14% | 37% | 64 hosts | 155; 257 |
| 11 with central relays | 10% | 24% | 0% | 9% | 57% | 4 | 14; 11 |
| 8 with origins (disks 14% busy) | 5% | 11% | 0.6% | 20% | 63% | 7 | 5.4; 3.7 |
| 2 with the directory (disks 2% busy) | 37% | 19% | 0% | 24% | 20% | 2 | 7.2; 5.6 |

The laboratory took 93 cores for clients and 108 for batching packets. The edges took 155 cores, against 95 in the second run; that was not profiled.

### Causes

| Finding | Evidence | State |
| --- | --- | --- |
| **The sellers' surge overloads a leader on a slow host** | The leader needs about 3 cores for the surge in all three runs. This time its host had 33 to 42% of steal time. At 73 s, requests for grants and Raft messages timed out, and at 74 s it transferred the leadership | From the logs; not reproduced. Of the directory's code, only the autoscaler has changed since the second run |
| **The directory does not recover** | 79 leaders followed, for 3.1 s at the median and 6.9 s at most. That continued after the viewers had left, and from 260 to 280 s with only 4 and 8% of steal time. Replicas grew to 1.6 to 2.8 GB, against at most 0.65 GB before. Relays logged 1.08 million queued sellers' attempts, against 439 | Inferred, without a profile: about 30,000 waiting sellers retry, and overload each new leader. Each relay bounds its calls at 512, and the node API has no bound on opens in progress. Raft shares its listener, and followers forget a leader after 0.8 s |
| The transfer to a replica that more nodes reach fires under overload | It began the first change, and was attempted 26 times, often by a replica that had already been replaced | Most changes were ordinary elections, so removing it would probably not suffice |
| No cloud relay is launched | The only launches, 143 at 114 s, were cancelled before they were recorded | Follows from the short terms. It explains the queue, and with it most of the lost goodput and reach |
| Misses are at edges on starved hosts | Of 4.4 million segments that were not on time, excused ones included, 99% were at edges, 46% while the edge's host was under 10% idle, and 31% on three hosts. One edge at penalty level 6 still failed 2,200 segments a second, 20 s later | The first run's slow evacuation, now with a full fleet and no cloud relay to move to. 31% were at relays on quiet hosts and were not traced; the viewers' own hosts may be the cause |
| Sessions are lowered and dropped | In the eight examples read, the viewer had lost its connection to an edge, and was lowered or queued when it resumed | Not traced further. The failover reserve was probably used up |

## What stood in the way after the third run

All three runs were void, so the target has not been shown on hosts as they come.

1. The directory must keep a leader while more sellers ask for grants than it can serve. That should be reproducible on one machine, with a seller surge and a leader that is short of CPU.
2. The fix of the loop still needs a run in which the cloud relays boot.
3. One host that loses 60% of its CPU for 100 s has about enough viewers to void a run alone. Viewers on hosts of their own would avoid that, and cost more hosts.

## Question of the fourth run

Since the third run, the directory [keeps its leader under a backlog](directory-overload.md), the laboratory needs less CPU and no longer ranks its clients above the edges ([starved hosts](starved-hosts.md)),
and each host writes to its memory before the start. On a new host that took 5.6 s for 8 GB, with 14 s of steal time, and 1.5 s when repeated; the earlier runs paid it in the surge.

1. Is a run of `full-scale.yaml` valid on hosts that are not selected, and what causes each miss that is left?
2. Are 98% admitted within 55 s of the opening, and at their rendition within 85 s?

The rehearsal is `full-scale-tenth.yaml` on 13 hosts. It needs about 26 cores in its surge, and answers the second question for its own size.

### Rehearsal

Seed 2861 was valid, with nothing excused, although 3 of the 10 edge hosts lost a quarter of their CPU for 10 s. **It failed through my layout:** both halls and the directory shared one host, which the hypervisor
held at 3.4 of its 8 cores throughout. Segments left the site up to 4 s late, 1.52 million were missed, and repair never caught up under load. My script's timeout then ended the read-back, so storage was not judged. It cost 17 core-hours.

98% were admitted 51 s after the opening and first had their rendition after 78 s. A cloud relay was 90% reserved 4.4 s after its boot at the median, and the cloud cost 2,856 of 3,000 node-seconds.
An edge host needed 2.0 cores, where the earlier runs' needed 3.2 to 4.0.

So a host is safe below about 3 cores. The full run keeps 100 hosts for edges and viewers, and spreads the site: 5 for the directory, 12 for origins, 16 for central relays and 8 for sellers. No host is selected.

## Fourth run, on d791e8d8

**Seed 5926 met every limit of the file, but was void and would have failed.** Stalls excused 0.0206 of the viewer-seconds, 83% of them on two hosts, and with them 4.13 million misses and 87,055 drops.
Beyond those, 13,738 segments were missed against 395 million on time, 884 sessions were lowered and 18 dropped. No acknowledged segment was lost, and none was out of order. It cost 187 core-hours.

A load worker on one of those two hosts ran out of descriptors, so that host wrote no record of its nodes and `vokalo verify` refuses the run. The figures come from a copy with an empty record in its place, which omits one cloud relay.

Goodput was 0.981 and 0.964, reach 0.964, the acknowledged share 0.995 and the join answer's p99 0.87 s. 2.19 million viewers and 39,958 sellers were on at once. The cloud cost 24,167 node-seconds of 30,000.
The leader changed once, at its pause. 31 edge hosts lost a quarter of their CPU for 10 s.

| Until | Seconds | Limit | How the limit is counted |
| --- | --- | --- | --- |
| 98% are admitted, from the opening | 47 | 42 | As in the first run |
| 98% have their rendition | 84 | 67 | The same |
| The last cloud relay is returned, from the start of the fall | 37 | 11 | The same |

| Phase | Machines | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, s after the opening | 594 | 13.0 | 14.0 | 19.0 | A host with 20% of steal time |
| A cloud relay that later booted is ordered | 127 | 3.6 | 4.2 | 14.6 | The end of the ramp |
| It has booted | 127 | 58.6 | 81.6 | 82.2 | A boot of 78 s |
| It is 90% reserved, s after its boot | 125 | 4.4 | 9.8 | 13.3 | A host with 39% of steal time |
| It is returned, s after the fall began | 123 | 31.6 | 36.2 | 37.6 | The policy's wait |

A segment arrives after 0.41 s at the median, and 1.20 s at p99. A join is answered in 0.08 s and 0.87 s, and the wait including the queue is 27.4 s at p99.

| Hosts, from 70 to 210 s | Computing | Kernel | Waiting for disk | Stolen | Idle | A quarter stolen for 10 s | Cores of the nodes; cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 99 with edges, cloud relays and viewers | 9% | 28% | 0% | 10% | 53% | 31 hosts | 109; 90 |
| 16 with central relays | 10% | 24% | 0% | 7% | 60% | 3 | 19; 9 |
| 12 with origins (disks 13% busy) | 9% | 13% | 0.7% | 16% | 60% | 5 | 14; 13 |
| 5 with the directory | 3% | 3% | 0% | 2% | 92% | 1 | 1.4; 0.1 |

The laboratory took 45 cores for clients and 78 for batching packets. The edges took 88.

### Causes

| Finding | Evidence | State |
| --- | --- | --- |
| **Two hosts never recovered** | They opened 1.3 and 2.2 million connections, where 90,000 is usual, and had seconds without one segment on time until the fall. One stayed so with only 11% of steal time. All eight workers were always runnable, and one poll took up to 7.9 s | A worker ran all due timeouts before it read again, so each new connection timed out unread. It now reads after 20 ms of timers, and the rest count as a stall |
| One of them had 39,000 viewers, where 21,000 is usual | Its region has twice the sale's weight | The layout now gives such a host fewer edges |
| Relays filled on a host that was known to be full | The other host had half of its CPU stolen and a tenth idle from 76 s, and its edges filled until 83 s. After their penalty they and two new cloud relays filled again, at 115 to 127 s | The shared limit of a host applied only once relays used a third of all cores, which they could not get. Steal time now counts towards that third |
| The misses that count are at relays on starved hosts | Two thirds were at six hosts, mostly of viewers from other hosts, in the seconds in which a host filled | Open. A full link leaves 1.7 s from the first late write to the deadline |
| Lowered sessions | They began at 130 s, when both hosts failed together | Two hosts are twice the failover reserve |

## Question of the fifth run

Does a starved host recover, and is the run then valid? Without the two hosts, the fourth run would have excused 0.0036.
The rehearsal has 16 hosts. It restricts one host to one core for 10 s with the old and the new build, and runs `flash-sale` and `announced-sale`, which have the tightest limits on node-seconds.

The [new build recovered](starved-hosts.md#a-load-worker-that-could-not-recover) in both of its runs. `flash-sale` passed with 3,078 of 3,260 node-seconds, 98% admitted after 44 s and at their rendition after 74 s.
`announced-sale` passed with 3,317 of 3,570, and nobody queued. That cost 21 core-hours. The full run has a new seed, and 124 hosts for edges and viewers in place of 100.

## Fifth run, on f57925c3

**Seed 3384 met every limit of the file, but was void and would have failed.** Stalls excused 0.0180 of the viewer-seconds, and with them 1.72 million misses and 15,238 drops.
Beyond those, 70,054 segments were missed against 393 million on time, 1,401 sessions were lowered and 160 dropped. No acknowledged segment was lost, and none was out of order. It cost 207 core-hours.

The hosts were the worst so far: 89 of the 124 with edges lost a quarter of their CPU for 10 s, and 38 lost half for 5 s. So the run does not show whether the fixes reduced the misses.
Goodput was 0.927 and 0.973, reach 0.952, the acknowledged share 0.994 and the join answer's p99 0.82 s. 2.18 million viewers and 39,957 sellers were on at once. The cloud cost 29,361 node-seconds of 30,000. The leader changed once.

| Until | Seconds | Limit | How the limit is counted |
| --- | --- | --- | --- |
| 98% are admitted, from the opening | 55 | 42 | As in the first run |
| 98% have their rendition | 122 | 67 | The same |
| The last cloud relay is returned, from the start of the fall | 38 | 11 | The same |

| Phase | Machines | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, s after the opening | 600 | 11.0 | 13.0 | 17.0 | A host with 41% of steal time |
| A cloud relay that later booted is ordered | 184 | 3.7 | 4.3 | 47.2 | A later order, when the edges' limits began to fall |
| It has booted | 184 | 68.7 | 93.2 | 94.3 | A boot of 90 s |
| It is 90% reserved, s after its boot | 175 | 4.3 | 20.3 | 70.3 | Not traced |
| It is returned, s after the fall began | 145 | 31.7 | 36.7 | 38.2 | The policy's wait |

A segment arrives after 0.38 s at the median, and 1.13 s at p99. A join is answered in 0.08 s and 0.82 s, and the wait including the queue is 35.7 s at p99.

| Hosts, from 70 to 210 s | Computing | Kernel | Waiting for disk | Stolen | Idle | A quarter stolen for 10 s | Cores of the nodes; cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 124 with edges, cloud relays and viewers | 8% | 26% | 0% | 20% | 47% | 89 hosts | 122; 138 |
| 16 with central relays | 11% | 27% | 0% | 14% | 49% | 11 | 22; 18 |
| 12 with origins (disks 10% busy) | 10% | 13% | 0.6% | 11% | 65% | 5 | 13; 7 |
| 5 with the directory, of 4 cores | 6% | 8% | 0.1% | 7% | 79% | 1 | 1.5; 0.8 |

The laboratory took 53 cores for clients and 93 for batching packets. The edges took 96.

### Causes

| Finding | Evidence | State |
| --- | --- | --- |
| Starved hosts now recover | The two with the most late segments were two thirds idle within 16 s of the end of their steal time. No host opened more than 555,000 connections, against 2.2 million in the fourth run | Fixed |
| **A host that is left about 3 cores stays saturated while that lasts** | Its edges had shed half to two thirds of their viewers 6 s after their limits began to fall, but still took 1.1 cores. Its clients took 1.0 to 1.6 cores where 0.3 is usual, and batching 0.7 to 1.3 where 0.3 is. The directory had no heartbeat from its edges for over 30 s | Open. Evacuation cannot free such a host, since its own viewers stay and reconnect |
| The excused time is spread widely | 35 hosts had some. The worst two have 30%, and the worst six 60%; without those six the run would still be void, at 0.0073 | Open. More hosts did not help: steal time doubled between the two runs |
| Edges return to a host that starves again | Two edges of one host took 3,500 viewers by 192 s, after 30 s with little steal time. At 195 s the steal time was back | Open. Nothing in the guest announces it |
| The renditions came late | At 168 s the edges' limits were 10% below the fourth run's, so the last boots were needed. From then on the limits sufficed, but 7% of them were free, against 3% | Open. Why the last upgrades took 25 s more is not traced |

## What stood in the way after the fifth run

All five runs were void, so the target has not been shown on hosts as they come. The directory, the autoscaler and the storage held in the last two.

1. Viewers share hosts with edges, so a starved host voids the run and hides what its edges would do alone. Viewers on hosts of their own are untried at full size. They would send every packet through the batcher, which already takes as much CPU as the edges.
2. Edges whose host loses over half of its CPU at once miss segments before they have evacuated. `scenarios/starved-host.yaml` reproduces that on one machine.
3. A further full-size run should wait until a tenth-size run stays valid with one host in ten restricted to 3 cores or fewer.

## Question of the sixth and seventh runs

Most of the steal time was [the delay of wake-ups](starved-hosts.md#question-what-takes-a-hosts-cpu), which polling removes. About one host in sixteen is still left only 2.3 to 3.3 cores at times, and a third of
the size was void with 6 edges on a host. The condition above was not tested in that form: the tenth passed on hosts as they came, and a host that is held below its demand voids any run.

1. With idle cores polling and 3.7 edges on a host, is `full-scale.yaml` valid on hosts that are not selected, and does it pass? What causes each miss?
2. Are 98% admitted within 55 s of the opening, and at their rendition within 85 s?

The seeds are 8261 and 9473, on the final product code. Both count, whatever they show. 164 hosts have edges, cloud relays and viewers; 5 the directory, 12 origins, 16 central relays and 10 sellers.

Between them, `browsers-tenth.yaml` runs with its own seed on 79 hosts. Does it pass with its lost region, which has never been run? A quarter of it failed its goodput and cost, for which it could not answer.

Last, 23 hosts answer whether the four smaller files that need several machines pass on that code, each with its own seed: `flash-sale`, `https-sale`, `starved` and `split-ownership`. Each had failed on seed 2710 at de5a4c7; that seed is not repeated.

## Sixth run, on 0b53b999

**Seed 8261 was valid, and passed.** None of 402 million segments was missed, and no session was lowered or dropped. One stall of 0.25 s excused 0.00002 of the viewer-seconds, and no miss. It cost 287 core-hours on 207 hosts.

Goodput was 1.008 and 0.996, reach 0.985, the acknowledged share 0.989 and the join answer's p99 0.44 s. 2.22 million viewers and 39,869 sellers were on at once. The cloud cost 22,740 node-seconds of 30,000.
Five edge hosts lost over 3 cores for some seconds. Three edges and three cloud relays were penalised, at no cost to a viewer.

## Seventh run, on 0b53b999

**Seed 9473 was valid, and failed.** 14,022 segments were missed against 401 million on time, 441 sessions were lowered and 18 dropped. The acknowledged share was 0.967, where 0.97 is required.
Stalls excused 0.0027 of the viewer-seconds, and with them 218,485 misses and 2,534 drops. No acknowledged segment was lost, and none was out of order. It cost 241 core-hours.

The remaining budget allowed only 146 hosts for edges in place of 164, so each had 4.1 edges. The hosts were also worse: eleven with edges lost over 3 cores, some of them 5 or 6 for a minute. The two runs do not separate those effects.
Goodput was 0.990 and 0.995, reach 0.985 and the join answer's p99 0.50 s. 2.20 million viewers and 39,639 sellers were on at once. The cloud cost 23,376 node-seconds.

### Where the time goes in both

Each cell has the sixth run, and then the seventh.

| Until | Seconds | Limit | How the limit is counted |
| --- | --- | --- | --- |
| 98% are admitted, from the opening | 45; 45 | 42 | As in the first run |
| 98% have their rendition | 85; 91 | 67 | The same |
| The last cloud relay is returned, from the start of the fall | 36; 36 | 11 | The same |

So the aim of 55 s was met twice, and that of 85 s once. After 48 s, under 0.2% of the demand was queued in either run.

| Phase | Machines | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, s after the opening | 600; 600 | 13.0; 13.0 | 14.0; 14.0 | 18.0; 19.0 | Not traced; their hosts were over 70% idle |
| A cloud relay that later booted is ordered | 121; 130 | 3.9; 3.8 | 4.4; 14.3 | 14.9; 35.8 | The end of the ramp; a later order, as the first host starved |
| It has booted | 121; 130 | 61.3; 61.8 | 75.9; 81.8 | 89.9; 89.8 | A boot of 86 s |
| It is 90% reserved, s after its boot | 119; 127 | 4.1; 3.7 | 10.6; 8.7 | 19.1; 19.7 | The last to boot; a host with 33% of steal time |
| It is returned, s after the fall began | 115; 117 | 30.9; 31.5 | 35.9; 36.0 | 36.9; 37.0 | The policy's wait |

A segment arrives after 0.41 and 0.39 s at the median, and 1.07 s at p99 in both. A join is answered in 0.07 and 0.08 s at the median. The wait including the queue is 19.5 and 19.2 s at p99.

| Hosts, from 70 to 210 s | Computing | Kernel | Waiting for disk | Stolen | Idle | A quarter stolen for 10 s | Cores of the nodes | Cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 164; 146 with edges, cloud relays and viewers | 6%; 6% | 19%; 19% | 0% | 5%; 7% | 71%; 68% | 6; 9 hosts | 97; 97 | 14; 22 |
| 16 with central relays | 11%; 10% | 25%; 22% | 0% | 6%; 6% | 59%; 63% | 0 | 20; 18 | 7; 6 |
| 12 with origins (disks 5 and 6% busy) | 9%; 9% | 11%; 10% | 0.5% | 3%; 3% | 77%; 78% | 0 | 12; 12 | 2; 2 |
| 5 with the directory, of 4 cores | 6%; 10% | 5%; 8% | 0.1% | 2%; 3% | 87%; 80% | 0 | 1.3; 1.9 | 0.6; 0.9 |

The laboratory took 43 and 44 cores for clients, and 72 and 70 for batching packets. The fleet mostly waits, for boots. Of the demand that the links hold, 92.4% and 91.1% were delivered on time.

### Causes in the seventh run

Eight hosts saturated between 100 and 152 s, seven of them through steal time. The eighth had a slow processor, and used 5 to 6 cores once its cloud relay filled. Every counted miss involves one of the eight.

| Loss | Evidence | Cause |
| --- | --- | --- |
| 8,548 misses | The viewer was at a relay on one of those hosts. One host was left 2.7 to 3.6 cores, and its edges sent no heartbeat for some seconds | The known issue: a starved edge misses segments before it has evacuated |
| 5,474 misses | The viewer ran on one of those hosts, and no relay of its session then did | The laboratory's. Probably the host's packets waited too, which no stall of a worker excuses |
| 18 drops | All were viewers on those hosts, and nearly all had lost a healthy relay. They resumed at the edges of one starved host, which were short of their own sources and queued them | The laboratory's host made them move; the refusal is the starved edge's |
| 441 lowered sessions | In the three examples read, a viewer lost a cloud relay and resumed at one of the same edges | Probably the same; the others were not read |
| The acknowledged share | Up to 17,800 sellers waited for a grant, until 105 s. In the sixth run 9,000 waited, until 91 s | The leader used all of its 4-core host in both runs, without steal time. It opened about 1,100 broadcasts a second, against 1,700, so its processor was probably slower. I had taken 4 cores for enough |
| The renditions after 91 s | 41 edges and cloud relays were penalised in the run, and 9 more boots were used | Follows from the starved hosts |

## `browsers-tenth`, on 0b53b999

**Seed 511 was valid, and failed.** 2,576 segments were missed against 40.5 million on time, 493 sessions were lowered and none dropped. Three limits were missed: the wait's p99 was 7.06 s of 1.5,
the join answer's 1.07 s of 1, and the cloud cost 6,595 node-seconds of 6,400. No acknowledged segment was lost. Stalls excused 0.0034, mostly the handshakes after a kill. It cost 83 core-hours.

Goodput was 0.910, reach 0.997 and the part delay's p99 0.82 s, with 229,921 viewers. The lost region cost 9,623 lowered sessions, which the file allows. The two faults of edges cost 81 allowed misses.
The 79 hosts were 1 for the directory and 8 for origins, of 4 cores, and 4 for central relays, 6 for sellers and 60 for edges, of 8. The layout weighs regions by their viewers, and so left two of the 60 without an edge, and gave two others a second one.

| Phase | Machines | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| An edge is 90% reserved, s after the opening | 60 | 19.0 | 20.0 | 20.0 | No tail |
| A cloud relay that later booted is ordered | 33 | 3.6 | 4.5 | 8.5 | The ramp |
| It has booted | 33 | 61.5 | 82.1 | 89.6 | A boot of 86 s |
| It is 90% reserved, s after its boot | 33 | 7.0 | 8.4 | 13.9 | Not traced |
| It is returned, s after the fall began, with a limit of 11 | 33 | 41.5 | 54.1 | 56.0 | The policy's wait, and then two rounds of HLS drains |

At most about 1,200 viewers queued before the loss of the region. The share at their rendition never stayed at 98%. A join is answered in 0.04 s at the median. A part arrives after 0.33 s.

| Hosts, from 70 to 210 s | Computing | Kernel | Waiting for disk | Stolen | Idle | A quarter stolen for 10 s | Cores of the nodes; cores' worth waiting to run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 58 with edges, cloud relays and viewers | 13% | 21% | 0% | 5% | 61% | 3 hosts | 58; 10 |
| 4 with central relays | 12% | 25% | 0% | 10% | 54% | 1 | 4.8; 2.2 |
| 8 with origins (disks 6% busy) | 10% | 17% | 0.9% | 6% | 67% | 0 | 3.9; 1.7 |
| 1 with the directory | 7% | 5% | 0.1% | 2% | 86% | 0 | 0.4; 0.3 |

The laboratory took 51 cores for clients and 31 for batching packets.

| Loss | Evidence | Cause |
| --- | --- | --- |
| 1,566 misses on 62 long-tail streams, captured from 146 to 158 s | The host of two central relays lost 3 to 4.4 cores from 151 s. Their send queues to the halls waited over 3 s | A starved gateway. Two of the eight were on that host, which is more than one failure |
| 914 misses at the relays of two hosts | Their edges needed 0.68 to 0.88 cores and got 0.6 to 0.7, with a fifth of the host idle | A full relay whose CPU slows. A link of 450 Mbit/s gets one delivery worker, which on these hosts needed most of a core. Real bytes would give it as many as its processors |
| 493 lowered sessions | Nearly all left two cloud relays that got 0.4 to 0.65 cores and needed 0.73 to 0.77 | The same, in a full cluster |
| 96 other misses | Spread over the run | Not traced |
| The wait | From 191 to 199 s the queue grew by 1,100 a second, which is about every newcomer, to 9,412. It was under 1,400 at 203 s. The edges were full, and the cloud relays had 1.6 to 2.5 Gbit/s free | Inferred from the design: a large loss holds everything for 3 s, and then what its lowered viewers lack. Over 1% of the run's joins arrive in that time |
| The join answer | 3,704 connections were closed before their handshake | Not traced; the joins were not recorded by time |
| The cost | The lost region ordered 5 boots that were cancelled after 18 s. Only a fifth of the relays may drain at once, so about 12 instances waited for a second round | About 90 and 150 node-seconds, which together exceed the excess of 195 |

Twice the size was not run, since the budget was spent. At this size the product gave way first, on slow hosts.

## The smaller files, on 0b53b999

They cost 21 core-hours, with the files' own seeds. Nothing was excused, and no run had a violation. `many-edges` was not run.

| Scenario | Verdict | 98% admitted, s | At their rendition, s | Edge hosts: computing, kernel, stolen, idle |
| --- | --- | --- | --- | --- |
| `flash-sale` | **Failed**: ack p99 0.507 s of 0.5 | 44 | 73 | 8%, 25%, 3%, 65% |
| `https-sale` | Passed | 49 | 65 | 7%, 14%, 2%, 77% |
| `starved` | Passed | It has no cloud | | 9%, 12%, 1%, 78% |
| `split-ownership` | Passed | 54 | 54 | 5%, 16%, 1%, 77% |

In `flash-sale`, 65% of the acks over 0.5 s were of sellers that began at one of the six gateways, in 84 separate seconds during the sale and long after it. The median ack took 0.13 s. No link dropped a packet, and no host was short of CPU. The cause was not found.

## What stands in the way

The target passed one of its two runs on the final code. Both were valid, with idle cores polling and about four edges on a host.

1. Up to one host in twenty is left 2 to 3 cores at some time. Its edges miss segments before they have evacuated, and its viewers miss more than the rule for stalls excuses. Only less load on each host has prevented that.
2. The directory's leader needs more than 4 cores to follow 2,400 new sellers a second.
3. With browsers, a lost region makes newcomers wait for about 10 s, and a relay of real size has too little CPU in reserve on a slow processor.
