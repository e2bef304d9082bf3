# The load generator

## Problem

A run needs up to 300,000 viewers and 5,000 broadcasters, each on its own connection, on the same 32 cores as the cluster.
Every payload byte is checked, and a generator that is 250 ms late voids the run. All figures below come from a virtual machine
that other jobs were using (load average 50 to 200), so they are noisy and on the high side.

## One protocol implementation

`internal/playback` is the viewer's protocol without I/O. `client.Viewer` drives it with `net/http` and goroutines; the generator
drives it with raw sockets. The simulated viewers therefore test the code that users get.

- **A round** is one pass over the candidates, one more every 250 ms. Unanswered attempts outlive their round, so a silent relay
  never blocks a retry and a slow one can still win. No relay gets two attempts at once, since its second would replace its first.
- **A late wake-up is not silence.** The event loop takes the time, polls, reads, and runs timers only up to that time. A driver
  with reader goroutines cannot promise this, so the machine postpones a timeout once by 100 ms if it is woken over 100 ms late.
- **A refused resume** is a dropped session only when the whole round fails, because the protocol tells the viewer to try on.
- **Found by the first end-to-end run:** a viewer accepted just before its relay paused had no cursor, resumed at the live
  edge and missed a segment (1 of 4,556 sessions). The relay now rewinds such a resume.

The plan was to fall back to the goroutine driver on macOS. Slow links, stalls and faults would then have existed twice. A
`poll(2)` poller behind the same loop took 50 lines, and the tests run it on Linux. It has not been run on macOS.

## Where the time went

The guess was that reading segments would dominate. In a steady flash sale (9,400 viewers and 165 broadcasters per worker,
0.41 core), `perf` showed:

| Share | What |
| --- | --- |
| about 32% | polling, reading, checking and recording segments: about 14 µs per viewer-second |
| 24% | Go's scheduler and monitor thread, going to sleep and waking |
| 16% | broadcasters: about 400 µs per broadcaster-second |
| 15% | other processes' packets, handled in this one's timer interrupts |

A connection costs about 150 µs, nearly all in the kernel, and including the relay's half of the handshake, which runs inline.
When relays rebalanced without a limit, handoffs took more CPU than all segments together.

| Change | Before | After | Measured with |
| --- | --- | --- | --- |
| Poll every 10 ms, not 4, with raw `read` and `epoll_pwait` (not measured apart) | 219, 221, 166 | 151, 124, 133 | 4,500 viewers, 8 loops |
| The same, nearly idle | 84 | 34 | 45 viewers, one run |
| One loop and one Go processor, which sleeps in a raw `nanosleep` (not measured apart) | 263, 258, 216 | 157, 192, 165 | 4,500 viewers, 80 broadcasters, 2 loops before |

The unit is milliseconds of worker CPU per second, in alternating runs. The raw sleep holds the only processor, so the broadcasters'
timers and packets wait for the next poll and cause no wake-up. It adds up to 10 ms to each step of a client: `ack_p99_s` was
0.07 to 0.11 before and 0.10 to 0.15 after. Parallelism now comes from more workers.

Not tried: edge-triggered epoll (at most 4% by the profile), and delaying the handshake's last ACK to save a packet, which
would change what the relay sees.

## HTTP/2

`browser-crowd.yaml` needs 15 Gbit/s over TLS for 13,000 viewers. `net/http`'s client needs goroutines and copies for every connection, so
`lab/h2client` is a parser on the worker's event loop instead. A viewer costs 575 to 640 µs a second, of which about 38% is the
kernel and 16% AES; no other function stands out. `TestLoadGeneratorConnectsLikeChromium` keeps its settings, connections,
handshakes and request rates equal to Chromium's.

| Wrong guess | Result | Now |
| --- | --- | --- |
| A hinted part is identified by its file name | After an upgrade the same name has another rendition: 5,506 `content_mismatch` | By its whole URI |
| A part is one of the broadcaster's chunks | A relay splits and joins chunks, so only 200 ms chunks passed | A chunk arrives with its last byte |

On virtual machines the tunnel between hosts costs more than the generator: `browser-crowd.yaml` on nine 8-core hosts was void once cloud relays
joined the edges' hosts.

## The cost of a browser

The aim was to halve it, because a simulated browser cost more than its relay. It fell by 7.5%.

`scenarios/browsers-steady.yaml` has 2,400 browsers at a tenth of the bytes. Its profile was flat, with no function above 5%:

| Share | What |
| --- | --- |
| 40% | System calls: 20% sending requests, 12% reading, 4% polling. A send also runs the relay's side of TCP |
| 10% | Other processes' packets, handled in this one's timer interrupts |
| 13% | TLS records, of which AES is about a third |
| 7% | Encoding request headers |
| 5% | Resolving and formatting URLs |
| 25% | HTTP/2 frames, playlists, the players, the judge and the runtime |

Half of the time is the kernel's, for packets that a real browser also sends. Halving the total would thus take all of the user time, or fewer packets.

| Version | Workers' CPU seconds in four rounds | µs for each segment received | The edges' CPU seconds |
| --- | --- | --- | --- |
| Before | 16.34, 14.29, 14.28, 15.04 | 235 | 14.4 |
| Encoded headers are copied | 15.09, 13.26, 13.44, 14.83 | 222 (−5.6%) | 14.5 |
| And URLs in the playlist's directory are not parsed | 14.87, 13.25, 13.40, 13.96 | 218 (−2.0%) | 14.3 |

The three ran side by side on 8 cores each of an EPYC machine, and changed cores each round. Fuzz targets check that the requests' bytes are the same.

These were tried once each on a shared machine, where runs vary by 10%. None showed a gain over the 11.98 s without them:

| Attempt | CPU seconds |
| --- | --- |
| Huge pages for the heap | 12.28 |
| One write for all requests of a poll. It would also spare the relay packets that a browser sends | 12.31 |
| Edge-triggered polling | 13.83 |

Not built: a TLS record layer that decrypts in place. The profile bounds its gain at about 8%, and it would duplicate `crypto/tls`.

## Wake-ups at full size

The third full-size run gave 93 cores to clients and 108 to batching packets. The guess was that both went to packets. But a host had 16 workers of 1,440 viewers, each
waking twice in 10 ms (its loop and the runtime's monitor thread), and up to 6,500 datagrams a second that each woke a receiver. On 24 hosts in network namespaces,
over a third of the launchers' time was the scheduler's.

| Change | Before | After | Measured with |
| --- | --- | --- | --- |
| The batcher polls four times in an interval, with raw calls outside Go's poller | 508, 457, 477 | 201, 188, 198 | ms of CPU a second; 130 peers at 20 ms, 2 frames in each datagram, each answered; a shared machine |
| The same with 10 frames in a datagram | 793, 830, 780 | 589, 600, 569 | |
| The same with 5 peers | 530, 538, 512 | 422, 392, 410 | All six launchers of the next row |
| All changes of the workers, native viewers | 39.4, 38.0, 37.9 | 24.9, 21.9, 24.0 | CPU seconds; 46,000 viewers at 1% of the bytes on 2 of 6 hosts, for 30 s; an idle machine |
| All changes of the workers, `browsers-steady.yaml` | 14.7, 14.0, 14.0 | 12.6, 11.6, 13.5 | CPU seconds, where the edges took 13.1 to 15.7; an idle machine |

The workers' changes are each below the noise of a run, so these are their shares of the profile before and after:

| Change | Share before | After |
| --- | --- | --- |
| At most 8 workers for bursts on each of several hosts, polling at the batch interval. A worker without broadcasters goes idle, so the monitor thread sleeps | 1,600 polls a second on a host; 20% | 400; about 2% with browsers |
| A timer wheel in place of a heap, whose swaps touched a dozen cold viewers | 3.3% (native) | Under 1% |
| Edge-triggered polling, which the kernel does not check a second time | 3.5% (browsers) | 2.8% |
| The requests that one read causes share a packet, except on lossy paths | 27% | 24% |
| Shared response heads are decoded once | 6.6% | 3.0% |
| Prefetching the next socket's objects | The misses are spread over a dozen functions | 2.1% for the prefetches |

At full size that should halve the laboratory's 201 cores; it is computed, not measured. The price is 20 to 40 ms more at a join's p99 (0.13 to 0.16 s before, 0.18 s after).

**A browser's cost was not halved.** It fell by 10% on an idle machine, and by 14 to 23% on a busy one. What remains is 41% in the kernel for packets that a real browser also sends, much of it the relay's
side of TCP, and 13% in TLS. A first attempt at measuring the batcher, with 24 hosts at 4 ms, showed almost no gain: it polled 1,000 times a second for 370 datagrams.

## `browser-crowd.yaml`

On an idle machine with 32 EPYC cores, the two commits in turn. The longest stall was 0.09 s. On 20 cores of a busy machine, three runs were void.

| Commit | Goodput on seeds 302, 303, 304 (limit 0.88) | `part_delay_p99_s` (limit 1) |
| --- | --- | --- |
| `f913bb8` | 0.858, 0.854, 0.876 | 0.84 to 0.95 |
| `6dcf586` | 0.883, 0.887, and just below 0.88 | 0.39 to 0.40 |

Every other limit was met, with no violation. Between the two, HLS sessions came to be upgraded a quarter at a time, parts got the CPU that a
full link leaves, and a Low-Latency player's reservation for playlists fell from 26 to 8 KB/s. The quarter was then taken from the median relay
instead of the slowest. That raised goodput by 0.005 to 0.010 on seeds 302 to 305 in `vokalo plan`; it was not measured with real processes.

## Stalls

A stall is the longest that input could have waited (from one poll to the end of the next one's reads), or the lateness of an
arrival or a capture. Late arrivals could be charged to the system's join latency instead, but the burst would then be gentler
than the scenario says, so they void the run.

| Cause | Seen | Remedy |
| --- | --- | --- |
| Closing every socket at the end | 2 s | Sockets stay open until the process exits, and time after the end does not count |
| Mass departures and channel jumps | 1 to 5 s on 8 cores | Closes use the time left in a poll; arrivals go 64 at a time; steep curves get more workers |
| A saturated machine | over 20 s | None in the generator; see below |

Precautions whose gain was not measured: the descriptor table is grown before the run, and refused or redirected connections
are reset so that they leave no TIME_WAIT entry.

## Limits found

- `flash-sale.yaml` (113,000 viewers, 2,000 broadcasters) passed with a longest stall of 0.243 s, and `miss-storm.yaml`
  (2,000 joins in 50 ms) with 0.114 s. Both ran before the single-thread change.
- 300,000 viewers at 20,000 joins/s on 60 edges was void twice, also before that change. The workers and the cluster together got
  18 of the 32 cores. Relays fell silent, and 500,000 resumes kept the machine saturated.
- The ramp of `many-edges.yaml` was void one second after it began. The 600 edges took 1,052 CPU-seconds and the 35 workers 147,
  about the share that 35 threads get against 1,200 at nice 5.
- Edges at nice 19 did not help: the run was void again, and admission fell behind sooner. About 1,950 threads were runnable, and the
  workers waited for a core about ten times as long as they ran. The edges kept losing and redialling their upstream links. Once
  answers take over 250 ms, hedging also adds up to two connections per join, which feeds the overload.
