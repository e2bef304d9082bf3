# Starved hosts

**Problem.** In [the full-size runs](full-size-runs.md), nearly all misses were at edges whose host lost 40 to 60% of its CPU. Such a host stayed saturated for as long as that lasted, its edges
could neither deliver nor hand off, and its load workers stalled, which voided the run.

## Reproduction

`bench/hosts/emulate.sh` runs `scenarios/starved-host.yaml` on hosts that are network namespaces, with packet batching, and takes two of one host's three cores for 16 s. That host has 17,000 viewers and their
four edges, which need 0.8 to 1.1 cores. The machine had other work, so equal runs differed by a factor of two in misses. Each figure is one run.

## The laboratory starved the edges

Edges ran at nice 15 and the clients on the same host at 0, which is 28 times the weight. In the second in which a host filled, its edges fell from 0.57 to 0.04 cores. Their viewers timed out and reconnected, and
the reconnects took whatever CPU there was. That state outlasted its cause: in one run it held for 60 s on cores that had lost nothing. Remote clients cannot do this to a relay.

| Nice of the batcher, the clients and the edges | Segments not on time, of about a million | After the CPU returned |
| --- | --- | --- |
| 0, 0, 15, as before | 307,974; 310,778 | Still collapsed |
| 0, 8, 14 | 176,713; 194,900 | |
| **0, 10, 10** | 26,638; 60,330 | On time within 2 s |
| 0, 0, 0, with a fifth less load | 228,675, where 0, 0, 15 had 4,564 and 0, 5, 5 had none | Still collapsed |

Wrong guess: that equal priority for everything is enough. One early pair of runs said so, with 270 misses against 20,503, but the machine's load had changed between them. The batcher is the host's network card:
with an equal share it got 0.08 cores, and the host lost its links and the directory.

No variant kept the load workers from stalling once the host was short. Moving a viewer costs its worker and the batcher as much as several seconds of watching, on the host that has no CPU. So a run stays valid only while few hosts
reach that point, and what counts is how much of a host the laboratory needs.

## A relay that was on time shed its viewers

On a full host, a relay took its present use for its whole supply. It then exceeded the limit of 88% by definition, shed a fifth, used less, and shed again. Two edges began that with write lags of 0.3 and 0.6 s; the handoffs
saturated the host, and all four were empty 6 s later. The supply is now at least the use divided by 0.85, which stops newcomers and moves nobody. A relay that is late, or gets 14% less than it needs, sheds as before.
The emulation could not measure the gain. Near the limit, the machine's other work decided each run: of two pairs, the old and the new rule each passed one.

## A backlog passed for a shortage

In the fourth run's rehearsal, the site delivered segments late and in bursts. Eleven relays, most of them on hosts with 20 to 45% of steal time, then shed viewers for a fallen CPU supply, with write lags of 1.3 to 2.8 s, while
their hosts had cores idle and the edges used more CPU than usual. A relay that sends its reserved rate is catching up, whatever its lag, so that is now no shortage. This delays no real verdict: a lag of 1.25 s
on a full link takes a quarter of a second without sending, a third of the window. The rule has a unit test; the sent rates of that run were not recorded.

## Neighbours

A relay that has just shed viewers has the most free capacity, so it drew the handoffs of the others on its host. `relay.rack` now defaults to the advertised host, and a handoff for overload tries that rack last.
The default also keeps a viewer's first fallback, and a group's second parent, off that host. Its gain was not measured alone.

## A load worker that could not recover

In [the fourth full-size run](full-size-runs.md#fourth-run-on-d791e8d8) two hosts stayed in a storm of reconnects for over 100 s. A worker ran every due timeout before it polled again. Once that took longer than an attempt's timeout,
each new connection timed out unread and was opened again. A worker now polls after 20 ms of timers. The timers that wait count as a stall, so nothing more is excused for the same delay.

On real hosts, one with 24,000 viewers had one core for 10 s and then three. The old build recovered in one run, and in the other never did and lost a worker. The new one recovered in both, once with two relapses.

## The edges did not become slower

They took 155 cores in the third full-size run and 95 in the second. The two builds, side by side on the same cores with three full edges, took 0.42, 0.43 and 0.44 cores against 0.42 three times.
The third run's edges also had a queue of 450,000 viewers and 30,000 retrying sellers for two minutes, and 79 changes of the leader. Without those, the fourth run's took 88.

## Not done

`Source.isSteady` is already the health score of a link, and `route.isAvoided` is one stream's backoff after a refusal; [health-scores.md](health-scores.md#what-the-score-replaces) says why both stay.

## Question: what takes a host's CPU?

In the fifth full-size run the edge hosts lost 1.2 cores each while they used 0.9, and 1.6 while they used 3.1. The steal time of a host followed that of at most two others. So other tenants cause most of it.
A third of a quiet host's busy time belonged to none of the run's processes. One machine cannot show either effect, so a probe without the product runs on 20 hosts each of 2, 4 and 8 cores:

1. Does a smaller host keep a larger share of its cores, or does confining the work to fewer cores reduce the steal time?
2. What does the tunnel between hosts cost for each datagram, and for each byte?

**Steal time here is the delay of wake-ups, and no lack of cores.** The size of the host made no difference, and confining the work to half of the cores little.

| Load on 8 cores, for 3 to 4 s | Median host: busy and stolen cores | The three worst hosts: stolen cores |
| --- | --- | --- |
| 16 threads that each wake 500 times a second | 1.0 and 0.15 | 1.9 to 3.5 |
| 8 busy loops | 7.96 and 0.02 | 0.1 to 0.8 |
| 6,000 datagrams of 3 KB a second, each way | 0.8 and 0.36 | 1.6 to 3.2 |
| 1,500 datagrams of 12 KB | 0.4 and 0.1 | 1.7 to 3.0 |

A virtual core that halts must wait for a physical one at its next wake-up, while one that keeps running keeps it. So the next question is whether an idle loop that polls removes the steal time under the
real load. `full-scale-tenth.yaml` runs on 16 hosts, each of which changes between halting and polling every 8 s, so that it is its own control.

| Idle cores, from 96 to 320 s | Stolen cores: mean of 16 hosts | The worst host | Cores' worth of threads waiting to run |
| --- | --- | --- | --- |
| Halt at once, as the hosts come | 0.96 | 4.2 | 0.45 |
| Poll for up to 0.3 ms (`guest_halt_poll_ns`) | 0.92 | 3.8 | 0.35 |
| Poll for up to 3 ms | 0.66 | 2.5 | 0.16 |
| **Never halt** (`/dev/cpu_dma_latency` at 0) | **0.26** | 1.0 | 0.11 |

Polling also saves a tenth of the processes' CPU time. The run (seed 6120) passed, with 0.0003 excused. `run-host.sh` has the last row as `POLL_FOR_S`.
Polling counts as idle time in the guest, so the relays' measurements stay true. A busy loop at idle priority would have hidden the idle time from them.

Two questions remain before a full-size run. Does the gain last for 330 s on 46 hosts, where several of them share a physical machine (`full-scale-third.yaml`)?
And does this release carry browsers over several hosts at all (a quarter of `browsers-tenth.yaml` on 21 hosts)?

### Polling removes the delay, but some hosts are really short

Both rehearsals ran on de2117eb, or a few commits before it, on hosts that were not selected, with `POLL_FOR_S=330`. They cost 76 core-hours, and the probe and the comparison 31.

| Run | Verdict | Excused | Missed | Edge hosts that lost a quarter for 10 s |
| --- | --- | --- | --- | --- |
| `full-scale-third`, seed 7433, 6 edges on a host | Void; every limit met. 98% were admitted after 47 s and had their rendition after 84 s | 0.0067 | 10,361 of 133 million; 68 sessions lowered | 3 of 33, against 31 to 72% in the last four full runs |
| A quarter of `browsers-tenth`, seed 7434 | Failed: goodput 0.877, part delay p99 1.15 s, 1,835 node-seconds of 1,600 | 0.0034 | 925 of 10 million; 1 session dropped | 0 of 15 |

| Finding | Evidence | Consequence |
| --- | --- | --- |
| Two of 33 edge hosts kept only 2.3 and 3.3 cores, although their cores never halted | They had 90% of the excused time, and 80% of the misses were at their relays. Both saturated, one in the surge and one when its cloud relay filled | My conclusion from the probe was too strong: its 3 s were too short to meet such a host. The full runs put 3.7 edges on a host, not 6 |
| The browsers' misses were at long-tail streams from 92 to 104 s | The only host of sellers lost 5 of its cores then, and its workers stalled for 1.3 s | `browsers-tenth` gets six such hosts |
| The quarter needs its whole quota | `vokalo plan` predicts 1,834 node-seconds for it. The reserve for one relay is four times the share that it is in the real file | Its goodput and cost do not answer for the real file |

An edge with its viewers takes about 0.37 cores of a host, and a cloud relay 0.85, of which the batcher and the tunnel are nearly half.

| Option | Outcome |
| --- | --- |
| Viewers on hosts of their own | Not run. Every packet would cross the tunnel, so twice the hosts would each need about what one needs now. The same hosts with half of the edges each need less |
| A longer batch interval, or holding segments and acks for several intervals | Not built. It saves an estimated 0.1 to 0.3 cores of a host. But round trips would exceed the 45 ms at which a relay treats a viewer as distant, so the run would measure another case |
| Admit less on a host with much steal time | Not built. A guest cannot tell the delay of wake-ups from a real shortage until it is saturated, and a third to two thirds of halting hosts have that delay. One of the two hosts went from 0.8 to 3.9 stolen cores in 2 s, with full edges |
