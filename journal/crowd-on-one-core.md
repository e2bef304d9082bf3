# A crowd on one core

## Problem

In `real-crowd.yaml`, the edges of the busiest region get 260 new RSA-2048 connections a second for 15 s, on one core each.
`join_answer_p99_s` was 5 s against a limit of 1.5, and about 4,000 connections were closed before the handshake.

## Method

Two reduced copies of the file, 36 s long, with that rate per edge from 12 to 27 s, 250 long-tail viewers per edge, 60 broadcasters, no cloud and no fault.
One has a single edge of 3,700 Mbit/s, so no client can hedge. The other has two of 7,000 Mbit/s, of which half is the failover reserve.
An edge holds 2,300 to 2,600 viewers in both. Profiles cover 9 s from an edge's 1,800th handshake.

Each row is one run on a shared virtual machine. In further runs, some with 290 joins a second, the hypervisor withheld 8 to 38% of the CPU time. Every build then had a p99 of
up to 20 s, so those runs are used only for CPU time. The whole file was not run.

## Where the core goes

One edge before the changes, at 235 full and 47 resumed handshakes a second:

| Work | Share of the core |
| --- | --- |
| Signatures, 1.5 ms each | 35% |
| The rest of the handshakes; 9 points are the key exchange | 20% |
| Fan-out of parts and segments, about 20 µs a write | 14% |
| `net/http` and admission | 7% |
| HLS requests | 6% |
| Accepting and opening connections | 5% |
| Copying stacks as they grow, within the rows above | 2% |
| Marking for the garbage collector | 1% |

The wrong guess was that garbage collection and the HLS requests were large. No single cost outside `crypto/tls` is.

## Options

| Build | Edges | `join_answer_p99_s` | Unanswered | `part_delay_p99_s` | Fan-out, CPU s |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 8.36 | 867 | 0.50 | 1.30 |
| Order of arrival for 1 s | 1 | 3.91 | 248 | 0.52 | 1.41 |
| Whole segments for newcomers above 75% of the core, alone | 1 | 2.75 | 85 | 1.91 | 0.74 |
| Before | 2 | 1.83 | 84 | 0.34 | 1.33 |
| Order of arrival for 1 s | 2 | 0.56 | 0 | 0.31 | 1.29 |

**Order of arrival (chosen).** With the newest first from 100 ms, every join beyond the handshake rate waits 2 s and is reset, however small the
deficit. In order of arrival, the queue absorbs one second of handshakes. Overdue joins are skipped, and the newest still goes first once they are a fifth
of the queue. The price is that clients with several entry relays hedge sooner: 274 connections were abandoned in the profiled 9 s, against 70. None of those costs a signature.

**Whole segments for newcomers (chosen, from 90% of the core or a wait of 100 ms).** It saves up to 6% of the core. A part that arrives in a whole segment is up
to 1.9 s old, so it must apply to under 1% of all parts to keep a p99 of 1 s. A run of 36 s cannot meet that. For the whole file, the threshold of 75% would use
an estimated 22,000 of the 25,000 viewer-seconds that this allows, so the threshold is higher. The wait is a second signal because an edge whose core was
partly withheld used only 67 to 81% of it while it dropped joins. By CPU use alone, such an edge would also advertise capacity for redirects. With both signals
its fan-out took 0.80 and 1.06 s, against 1.37 to 1.56 s.

**Growing the handshake's stack at once (chosen).** Copying stacks took 0.05 to 0.12 s, against 0.15 to 0.30 s. The rest is in the goroutines of `net/http`.

| Not chosen | Gain | Why not |
| --- | --- | --- |
| Handshakes up to 98% of the CPU, not 95% | 3% of the core, by arithmetic | The budget would never bind where 2% of the core is withheld, and admitted viewers would lose their priority |
| A profile-guided build | None visible: 1.51 ms per signature, against 1.44 to 1.58 | |
| A larger heap between collections | At most 1% | Memory |
| X25519 without ML-KEM under load | 3% | A flood could then weaken every viewer's key exchange |
| HLS playlists on the join's connection with HTTP/1.1 | An estimated 4% | A player's second connection would wait behind the crowd |
| Several parts per write | An estimated 3% | Heartbeats every 350 ms allow only three writes a second in place of five, and `realtime` players would stall |
| Redirecting newcomers before the link is full | Not measured | An edge may use only its even share of the others' spare CPU, an estimated 45 joins a second |

## Result

The three changes together ran only while CPU time was withheld, so they are not shown to meet the limit. Builds alternated:

| Build | Edges | Edge's CPU s in 9 s | Full handshakes | Per CPU s | `join_answer_p99_s` | `part_delay_p99_s` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1 | 7.4 | 1,358 | 184 | 17.2 | 0.52 |
| After, two runs | 1 | 8.3, 7.8 | 1,773, 1,695 | 214, 217 | 11.0, 12.3 | 1.85, 1.89 |
| Before | 2 | 8.2 | 2,100 | 256 | 6.15 | 0.38 |
| After, two runs | 2 | 8.3, 7.0 | 2,133, 1,602 | 257, 229 | 6.05, 11.4 | 1.40, 1.44 |

The same build varies more between runs than the builds differ. That also weakens the single runs above; the gain of the order of arrival
is shown in virtual time by `TestQueueAbsorbsABriefShortage`.
