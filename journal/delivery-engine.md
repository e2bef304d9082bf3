# One delivery engine

## Problem

Five paths wrote media: the fan-out's sockets, a pipe from the fan-out to `net/http`'s HTTP/2, the HLS workers, HLS through `net/http`, and replay.
Benchmarks and scenarios used the two that own a socket, and browsers the others. Those cost three to five times as much, had no BBR, and gave the ledger no evidence about the link.

Costs are µs per viewer-second at 150 KB/s, with TLS, from `make bench-browser` on an idle 32-vCPU AMD EPYC machine: three alternating runs of 978078e and 7e67c1b.
The old code ran 350 viewers, since 1,000 Low-Latency viewers did not fit its core, and the new 1,000. Fewer viewers cost about a fifth more each, as the second row shows.

| Viewer | Before | After | nginx | KB before, after |
| --- | --- | --- | --- | --- |
| Parts, HTTP/2 | 408, 446, 463 | 141, 161, 146 | | 106, 23 |
| Parts, HTTP/1.1 | 166, 168, 177 | 135, 137, 151 | | 29, 20 |
| HLS | 556, 576, 646 | 169, 180, 168 | 221, 256, 243 | 142, 30 |
| Low-Latency HLS | 1,325, 1,575, 1,615 | 297, 301, 307 | 497, 510, 540 | 170, 35 |

## Options

| Option | Result |
| --- | --- |
| Select HTTP/1.1 for everything but Low-Latency HLS | Not built. Its costs are those of HTTP/1.1 in the engine: 137 for parts, and 145 to 184 for HLS beside 167 to 192 over HTTP/2 in the same runs. It would save no CPU, keep `net/http`'s path for the most expensive viewers, and give an HLS player three handshakes and 60 KB instead of one and 33 |
| HTTP/2 frames from the workers (chosen) | The table above |
| Leave requests with a body or an upgrade to a `net/http` server | Not built. HTTP/2 needs bodies in the engine anyway, and a connection would have to travel both ways, as HLS connections did. `Hijack` and a raw HTTP/1.1 body took 60 lines |

A worker is guarded by a lock, not owned by a goroutine. With messages only, the accept loop could hand over thousands of connections before the intake budget saw their cost.
Under the lock it runs each request itself, so the budget's back pressure is unchanged, and a handler's write is one call.

## What it cost

The same runs, over HTTP/1.1 without TLS:

| | Before | After |
| --- | --- | --- |
| Native segments | 32, 34, 38 | 35, 34, 38 |
| HLS | 44, 53, 50 | 64, 61, 70 |
| A join | 64, 75, 73 | 76, 65, 81 |
| A refusal | 37, 39, 46 | 51, 55, 44 |

In the profile of plain HLS, the new items are a second worker's wake-ups (4%), probes (3%), steering through the intake budget (3%) and the collector (3%). The rest was not found; the poll interval
is 10 ms instead of 20. A refusal now builds a connection and an exchange. Sending it in one packet with the FIN, as before, made no measurable difference (43 to 52 µs without, 46 to 47 with).

## The order

Round robin between groups, a rule for overdue groups, a mean age of parts, a list of deferred viewers and the HLS queue became one heap. A pass spreads its deadlines evenly over the
time until the next, which is weighted fair queueing. In `BenchmarkPartDelay` at 92% load, p50 rose from 176 to 194 ms and p99 stayed at 345. After a stall of 800 ms the worst delay of 200 ms parts fell
from 1,604 to 1,346 ms.

A moved viewer used to get one segment in each pass, and a pass of a full link takes a second, so it never caught up. It now stays in a queue that alternates with late passes. Giving that queue
the deadline "now" would have starved it whenever the passes are late.

## Evidence from every socket

`slow-edge.yaml` passed once with `tls: {key: ecdsa, http2: true}`. With only its second fault, and only HLS and Low-Latency HLS players, the edge whose 300 Mbit/s link was halved
estimated 140 and then 121 Mbit/s, and its viewers missed 2 segments in all.

## Floods

The first rule gave a connection 200 frames a second, and charged a reset 10. It was wrong twice. A stream begins with a segment, whose bytes earned more than its reset cost: two pages that restarted
50 players every 20 ms took 77% of a core. And 200 a second, at about 20 µs for a read and a write, would let 500 connections fill a core. Resets now have a bucket that only time fills, and time
earns 2 frames a second. A connection is throttled, not closed: a close would cost another handshake.

## Tuning

On an 8-vCPU machine, alternating:

| Change | Case | Without | With |
| --- | --- | --- | --- |
| Reuse the previous header block's fields, and sweep only connections that are due (measured together) | Low-Latency HLS | 383, 337, 396 | 338, 347, 345 |
| | HLS | 190, 182, 198 | 157, 192, 175 |
| Let a Low-Latency player's input wait for the link, so that its socket is read and written together (dropped) | Low-Latency HLS | 366, 362, 361 | 375, 357, 351 |

What remains for HLS is 44% in `crypto/tls`'s records, 27% in `sendto`, 8% in reads and 8% in parsing and answering. With everything else free, the ratio to nginx would be 2.0.
AES-GCM on 512-bit registers saved about 40 µs when it was deleted (`tls-records.md`), which would give about 1.9. It was not brought back, for the reasons there. libcrypto is no way out: OpenSSL 3.0 sealed
2.1 GB/s on the machine where Go sealed 2.6.

## Low-Latency HLS on a lossy path

50 viewers of 2.56 Mbit/s at 80 ms and 1% loss, for 35 s, request one part at a time. The figure is the viewers that missed a segment in each run.

| Variant | Missed |
| --- | --- |
| BBR for every socket | 3, 0 |
| Parts listed for two segments instead of three, so that a late player requests whole segments sooner (kept) | 2, 1, 0, 6, 3, 5, 0, 1, 0, 4 |
| That, with parts for one segment | 0, 4, 0, 1 |
| That, with a poll interval of 1 ms | 1, 2, 2, 2 |
| That, and BBR starts again when a player of parts requests a segment | 1, 0, 0, 1, 1, 1, 1, 0, 2 |
| The same, with parts for one segment | 0, 0, 0, 0 |
| Parts for two, and BBR starts again when it paces below 75% of what the next part needs | 0, 0, 0, 0, 1, 2, 0, 2, 2 |
| Parts for two, and both restarts (kept) | 0 in nine runs |

The first guess, that the round trip for each part leaves no slack, was wrong, or not the cause: the misses were a few connections that stayed late for seconds. `ss` showed BBR's estimate for those
at 0.1 to 1.3 Mbit/s, against 5.6 for the rest, and it recovers by a quarter in eight round trips. Parts stay listed for two segments, as gohlslib lists them, since no Apple player was at hand to try one.
The restarts were not measured on a link that is really too slow, where they make those viewers more aggressive for one part in each second.
