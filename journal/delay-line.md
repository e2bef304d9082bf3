# Paths with delay and loss

## Problem

Nearly every result had no delay and no loss. The test machines' kernel has neither `netem` nor `fq`, so the delay must be added in user space.
A prototype with three threads cost 1.35 cores for each Gbit/s and saturated near 1 Gbit/s. `phone-crowd` needs several, with under 2% of its packets
more than 10 ms late.

## Where the time goes

The guess was that system calls and copies dominate, so that batching would remove most of the cost. `perf` at a quarter of `phone-crowd` showed otherwise:

| Share of the delay line's CPU | What |
| --- | --- |
| 44% | The receiver's IP and TCP, and the packets that an acknowledgment releases. They run inside the write to the device |
| 21% | The rest of the write |
| 11% | The read |
| 7% | Sleeping and waking once a millisecond |
| under 10% | The delay line's own code |

A frame costs about 20 µs, and holds 1.7 to 2 packets on average: half of the frames are acknowledgments, and lossy paths keep windows small.

## Options

| Option | Outcome |
| --- | --- |
| Offload frames with virtio-net headers, split only at a lost segment | Kept from the prototype. 47 million packets cross as 27 million frames |
| One queue and thread for every two cores | **Chosen.** The cost of a frame stays, and no thread saturates: a full run takes 4.5 cores |
| Batched calls (`io_uring`, packet rings) | Not built. Entering the kernel is about 3%, and a ring would move the copy into the relay's CPU quota |
| Merging a connection's due frames | Not built. It would save acknowledgments, but change what the relay's TCP sees |
| `NFQUEUE`, which leaves the payload in the kernel | Not built. Copies are 5%, and it cannot drop one segment of a frame |
| Departure times in the kernel | Needs `fq` |

## Lateness

The prototype counted only late writes. A frame can also wait unread, and the device gives it no timestamp. It is now dated midway between the last empty
read and its own, and half of that interval counts towards its lateness.

Throughput was not what made packets late; scheduling was. Each figure is one run of 20 s with 650 viewers, on 6 cores of a machine that other jobs were using:

| Threads | Late packets |
| --- | --- |
| Nice −15 | 8.5%, 7.7% |
| Nice −15 for the whole simulator | 23.7% |
| Real-time, in the simulator's process | 0.32%, 1.68%, 0.29% |
| Real-time, in a process of their own (**chosen**) | 0.09%, 0.19% |

The likely reasons are that a nice value counts only within a cgroup, and nodes with a quota have their own; and that Go's scheduler passes a preempted
goroutine through another thread, which in the simulator's process had normal priority. The time spent waiting for a core fell from 0.24 to 0.43 cores to 0.07 or less.

## `phone-crowd` in full

Seed 506. A run carries 52 to 57 GB, which is about 3.5 Gbit/s during the sale; 5 Gbit/s was not tried. Nodes are 0001eadc unless noted.

| Machine | Delay line | Late | Longest stall of the generator | Verdict |
| --- | --- | --- | --- | --- |
| 32 cores, 12.5% stolen | In the simulator | 10.1% | 1.04 s | Void |
| 20 cores, 2.4% stolen, newer nodes | In the simulator | 0.89% | 0.29 s | Void |
| 16 shared cores, 3.3% stolen | In the simulator | 6.4% | 1.24 s | Void |
| 16 shared cores | Its own process | 1.65% | 0.46 s | Void |
| 16 cores beside a test suite, 8 load workers in place of 4 | Its own process | 1.50% | 0.40 s | Void |

The longest stall of the fourth run came while its cores were 96% busy. A load worker needed up to 0.55 cores there, so scenarios with paths get twice as many;
that change's own gain is not measured.

## A valid run

The delay line was not what voided these runs. On 32 idle EPYC cores, after 12 GB of the virtual machine's memory had been touched once, 0.0015% of 45 million packets were late
and the generator's longest stall was 0.04 s. The machine was 80% idle: the delay line took 3.5 cores, the clients 1.3 and the edges 1.6. Touching that memory took 45 s, so a fresh machine's page faults
are the likely cause of some earlier stalls. Two runs side by side on such a machine, without that step and with its host busy, had stalls of 4 s and 6 to 7% of late packets.

The run carries 55 GB, as the void ones did, and that was all that the relays sent.
[Restarting BBR](phone-paths.md#bbrs-estimate) cut the frames from 25 to 18 million and the delay line's CPU by a fifth. A new profile was as flat as the first, with an eighth of the time in the delay line's own code,
so neither it nor the load generator was changed.

## 5 Gbit/s

`phone-crowd`'s paths with 3,800 viewers, 12 edges of 800 Mbit/s and no faults, for 40 s. The delay line carried 23.4 GB, about 5.6 Gbit/s once all had joined.

| Machine | Late | Cores of the delay line | Of the edges | Of the clients | Verdict |
| --- | --- | --- | --- | --- | --- |
| 32 idle cores, seed 3 | 0.20% | 4.3 | 2.9 | 1.5 | Pass |
| The same, seed 5 | 0.16% | 4.4 | 3.1 | 1.6 | 9 missed segments |
| 12 cores of a busy machine, with 6 queues | 53% | 3.7, and 1.8 waiting | 3.0 | 2.0 | Void |

Three quarters of its time is the write to the device, with the receiver's TCP inside, and 5% its own code. It was not changed.
