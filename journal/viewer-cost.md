# The cost of an HLS viewer

## Problem

Over HTTP/2 with TLS, a relay served 1.2 to 1.4 times as many HLS viewers per core as nginx. The target was 1.6 for both kinds of HLS, and the goal 2.
Cryptography of our own, forked libraries and access to the internals of `crypto/tls` were ruled out.

All figures are from a shared virtual machine with AMD EPYC cores, 1,000 viewers of 150 KB/s, and `make bench-browser`'s cases. Runs there vary by 10% or more. Switching a change
on and off every second within one process still left an error of 2 to 4%. So most changes are judged by the profile, and by its total over the work that none of them touches: AES and `sendto`.

## Did relays become dearer?

The third full-size run's edges took 155 cores, against 95 in the second. In steady state they did not:

| Case | 0001eadc | The second run's build | Later |
| --- | --- | --- | --- |
| 2,600 native viewers at 1% of the bytes, µs per viewer-second | 19.9, 22.0, 25.4 | | 21.0, 22.1, 24.4 (583816fa) |
| Two edges with 6,800 viewers and 40 sellers, CPU seconds, side by side | 8.10, 7.99, 8.51 | 8.59, 8.42, 8.63 | 8.58, 8.28, 8.63 (b19d72b8) |

That run's edges refused up to 500,000 queued viewers for minutes, without a directory. That is a guess at the cause, and was not reproduced: four builds with a queue overloaded the cores that they shared.

## Changes

| Change | HLS | Low-Latency HLS | Measured by |
| --- | --- | --- | --- |
| Every loop prefetches the next connections' objects, and the deadline heap holds its keys | −6.0 ± 4.1%, −6.6 ± 3.5% | −0.5 ± 3.3%, −0.8 ± 2.8% | Switching the prefetches alone |
| The same in the fan-out | Native segments −3.2 ± 2.9% | Native parts −5.2 ± 1.9% | Switching |
| A path is decoded only after its session's directory | 2.2 to 1.2% | 4.8 to 3.3% | Share of the profile |
| `parseTarget` no longer moves each request to the heap, which one `Sscanf` had caused | Under 0.5% | 1.9 to 1.3% | Share |
| All of those together | 1.86 to 1.67 | 2.29 to 2.11 | Total over AES and `sendto` |
| A shared body is framed once for each worker | 3.3% to 0, but the next copy rose from 1.5 to 2.6% | 1.1% before | Share |
| Huge pages for the heap | 1.86, 1.78, 1.77 to 1.75, 1.71, 1.65 | 2.20, 2.22, 2.16 to 2.11, 2.13, 2.08 | Total over AES and `sendto`, with a prototype that collapsed every page |
| A punctual steering request skips the budget for refusals, and its ticket check | 1.1% to 0 | | Share |
| Header fields are searched for CMCD only if one has that prefix | 1.1% to 0 | | Share |

All together, in µs per viewer-second. The three servers ran at the same time on one core each, and changed cores between runs:

| | Before | After | nginx | Ratio before | After |
| --- | --- | --- | --- | --- | --- |
| HLS | 171, 178, 195 | 136, 145, 168 | 190, 198, 238 | 1.11, 1.11, 1.22 | 1.41, 1.37, 1.41 |
| Low-Latency HLS | 398, 403, 374 | 329, 336, 324 | 540, 554, 552 | 1.36, 1.38, 1.48 | 1.64, 1.65, 1.70 |

`make bench-browser` runs them in turn instead, for 4 s each. On six cores of that machine it gave 1.38, 1.37 and 1.45 for HLS, and 1.45, 1.41 and 1.63 for Low-Latency HLS, or 1.37 and 1.59 as ratios of the medians.
**So 1.6 is not met.** No idle machine was measured. The 1.4 and 1.35 that the previous build had in the docs were from an idle one, and do not compare.

Huge pages are collapsed by a goroutine, and only where 15/16 of a page is resident. Advising the whole heap would let a page fault wait for compaction, and undo what the runtime has returned to the system.

## What stands in the way

| Share of an HLS viewer | What | Can it fall? |
| --- | --- | --- |
| 33% | AES-GCM | Only with VAES, which Go lacks. nginx pays as much |
| 35% | The kernel: two sends, two reads and a poll. That includes zeroing pages and the client's side of loopback | io_uring gained nothing, and `sendfile` from a ring lost |
| 9% | `crypto/tls`: two copies of each byte, and misses on its keys, whose addresses are private | Only with a record layer of our own |
| 11% | Parsing and answering, of which steering is 2% | By perhaps a third, in steps of under 1% |
| 5% | Framing, probes, the heap and prefetches | Little |
| 7% | The control loop, upstream links, the scheduler, and 2% for listing the host's 580 processes | It does not grow with viewers |

With the last three rows free, HLS would be at 1.8 times nginx on this machine. 1.6 needs half of them gone. 2 needs a faster AES.

## Not built

| Option | Why |
| --- | --- |
| Read requests with `MSG_PEEK`, so that the response carries the ACK | That ACK is 9% of a Low-Latency viewer. But a part that waits over 40 ms for the link causes it anyway, from a timer, and about half do here. The benchmark would charge that timer to its clients' cores, and show a gain that a relay does not have |
| Prefetch the cipher's state | About 3%, but it needs reflection on `crypto/tls` |
| Poll every 20 or 40 ms | 3%, for up to 30 ms on each request |
| Keep a session's steering manifest | It would hit only while the fleet's view is unchanged, as in a benchmark |

Wrong guesses: that switching within one process would resolve gains of 2%, and that prefetching would gain most for Low-Latency viewers. Their misses are mostly the kernel's.
