# Late parts, memory and goodput in `browser-crowd`

All runs are on virtual machines with 32 AMD EPYC cores.

## Parts for everyone who is admitted

**Problem.** The part delay p99 was 0.39 s on one machine and 1.12 to 1.17 s on another, against a limit of 1. No commit caused that: ea55010 had 0.376 s on a third.

An edge whose CPU usage was above 0.7 of the usable share started newcomers on whole segments, whose first part is 1.0 s old when it leaves. On the third machine
usage peaked at 0.60 during the surge, so one that is a fifth slower crosses the threshold. That this rule caused the failures is inferred from the size of the delay
and from the last two rows. No run here reached a p99 of 1 s.

| Copy of the scenario, one run each | Rule | Part delay p99, worst, s | Goodput, by an arbitrary ceiling | Wait p99, s | Join answer p99, s |
| --- | --- | --- | --- | --- | --- |
| First 75 s, 0.45 cores for each edge | With | 0.39, 1.34 | 0.673 | 1.1 | 1.04 |
| | Without | 0.38, 0.87 | 0.679 | 1.2 | 1.05 |
| Four edges of 0.32 cores, 60 s | With | 0.52, 1.18 | 0.730 | 6.6 | 1.59 |
| | Without | 0.33, 0.40 | 0.695 | 2.0 | 1.93 |

The rule is deleted, with the change from segments to parts within a session and the resume's `part=0`. It dates from plain HTTP, where parts cost twice as much as segments;
with TLS they cost 1.3 times as much. The price is goodput where the CPU is the limit: 5% in the last row.

## Memory

Of an edge's live heap of 190 MB, 170 MB were segments. HLS keeps 23 s of a rendition, as RFC 8216 requires for a playlist of 10 s, and pulls it for 16 s after the last request,
so viewers who swipe keep much of the long tail at every edge. Connections took under 20 MB. The collector's default target then doubled the heap.

| Garbage between collections | Peak of an edge, MB |
| --- | --- |
| The live heap | 440 to 640 |
| Twice the memory that has pointers, and at least a quarter of the heap (chosen) | 283 to 421, in six runs |

The second row also has a change that was not measured by itself: a part's record is no longer allocated for a group of one viewer. Such records, of all groups, were 24% of the allocated bytes.

## Goodput

Goodput is limited by bits, not by viewers. Besides the failover reserve, the links are idle while upgrades are held back for the surge (up to 450 of 1,600 MB/s at 45 s,
gone by 54 s), and for about 6 s after each cloud relay boots. A full edge also sends 5% less than it has reserved.

| Code | Link that upgrades leave to newcomers | Goodput on seeds 302, 303, 304 | Part delay p99, s |
| --- | --- | --- | --- |
| ea55010 | 1.5% | 0.898 | 0.38 |
| 95adc15 with the smaller garbage target | 0.5% | 0.893; 0.892 and 0.900, both void because the host took the cores away | 0.39, 0.56, 0.39 |
| 80a6e55 | 1.5% | 0.888, 0.887, 0.888; all pass | 0.39, 0.39, 0.38 |

**Wrong guess:** that the smaller margin gains nothing, from the first two rows alone. Against the third it gains about 0.005, with the same wait. It is not adopted:
deterministic seed 26 failed on that build, and was not traced. What lowered goodput by 0.01 after ea55010 was not established.

## `auction`

Its late parts are of another kind. On 80a6e55, seed 204 failed with a p99 of 0.661 s, and seed 2702 passed with 0.403 s. In the latter, nine tenths of the parts over 0.6 s were
captured in the 2 s after the central relay's pause, and nearly all others at the edge's pause. The failing run was not traced.

A copy of 85 s paused one central relay four times, and had a p99 of 0.75 s. That relay was never the sale's parent, but was its gateway at the first pause, and the broadcaster resumed
after 0.39 s. So the verdict probably depends on whether the paused relay carries the sale, and on how slowly full edges then catch up.

## Cheaper bytes

An HLS viewer costs 165 µs a second in `make bench-browser`. Twice nginx would be 120.

| Share | Work | Route |
| --- | --- | --- |
| 26% | AES-GCM | Go has no VAES code (golang/go#42726 is open), nor has OpenSSL 3.0. This kernel has no TLS. `crypto/tls` takes no other cipher implementation, so a newer libcrypto needs a record layer of our own, and would speed up nginx as much |
| 26% | `sendto` | One call for each response already |
| 17% | Reading and answering requests | |
| 9% | The kernel's timers | |
| 6% | Copies: into frames, into a record, and into the write | Removing two would gain at most 4%. Not built |

Records are already full, and larger DATA frames would save 9 bytes in 16 KB.

## Spread of `make bench-browser`

Three alternating runs of 80a6e55 and 7929a20 on a fresh machine gave Low-Latency HLS 1.44 (1.41 to 1.59) and 1.35 (1.28 to 1.78) times nginx. An earlier machine
had given 1.7. The delivery engine is the same in both commits, so 1.7 was a good day, and the threshold of 1.5 is not met reliably.
