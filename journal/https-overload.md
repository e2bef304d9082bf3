# HTTPS overload

## Problem

Every accepted connection got a goroutine and a handshake at once. A join with RSA-2048 costs 1.45 to 2 ms, of which the signature is 60%,
and a viewer 0.04 ms a second. Past about 500 joins a second on one core, hundreds of runnable handshakes stood between two turns of the
fan-out. Viewers timed out and resumed, which took more handshakes, so the edge stayed down after the crowd had gone. Refusals were also
charged to the link as priority traffic, and handshakes not at all.

## Goodput against offered load

`make bench-storm ARGS='-rates 250,500,1000,2500,7000'`: an edge on one core with 1,500 viewers, 12 s of joins with full RSA-2048 handshakes, and
after 6 s the kill of a peer whose 300 viewers resume there, also with full handshakes. Goodput is the share of segments on time. Before is commit
65937c9, and after is bc68f79; both served the new client. The builds alternated on a busy shared machine, so "answered" varies with its other load.

| Offered joins/s | Answered/s, before | After | Goodput of own viewers, before | After | Of the peer's, before | After | Peak MB, before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 250 | 250 | 250 | 1 | 1 | 1 | 1 | 46 | 57 |
| 500 | 500 | 446 | 1 | 1 | 1 | 1 | 47 | 58 |
| 1,000 | 71 | 518 | 0.39 | 1 | 0.42 | 1 | 81 | 57 |
| 2,500 | 11 | 414 | 0.42 | 1 | 0.42 | 1 | 77 | 58 |
| 7,000, three runs | 66, 10, 41 | 462, 389, 363 | 0.39, 0.42, 0.39 | 1, 1, 1 | 0.42, 0.42, 0.42 | 1, 1, 1 | 65, 130, 69 | 58, 58, 58 |

Before, every viewer missed from 1,000 a second; the goodput that remains is mostly that of segments from before the collapse or after the flood.
After, the worst delay from capture was 1.53 s at any rate. At 500 the old code answers more, by delaying its viewers by up to 0.5 s.

## Who gets the CPU

Only the last was built.

| Option | Verdict |
| --- | --- |
| A fixed number of concurrent handshakes | Bounds the delay per turn, but handshakes take an equal share whatever the viewers need, and exhaust a cgroup's quota for them |
| Handshakes on a thread with `SCHED_IDLE` | That thread holds a Go processor, locks and the collector's stop; and a quota is charged regardless of priority |
| A rate computed from the estimated costs of viewers and handshakes | Two estimates that lag, and neither covers garbage collection |
| One token bucket, charged with all CPU time of the process, for which only handshakes and refusals wait | Needs no estimate, and gives way within 20 ms |

A connection waits as a descriptor, so one that is dropped costs an accept and a close. One worker per processor runs a handshake's first flight, and parks
after it so that the runtime polls the network. A client could withhold the last byte of its ClientHello until its turn is over, so the
signature asks for a turn again. The first version kept one processor free of workers and stopped at 90%; an edge with a quota of one core has two
processors, and then had a single worker, which also waited for its own wake-ups. That change was made by reasoning, and not measured by itself.

With two processors and 267 joins a second, the process took 3.32, 3.33 and 3.03 ms of CPU per join, its viewers included; with one, 2.95, 2.84 and 2.84.
So a relay with a quota of at most one core now uses one. On virtual machines with slower processors, 4 ms per join had made the busiest region's
edges of `https-sale.yaml` sign 200 of 267 joins a second, and the slowest first answers take 15 s. No order of service cures that deficit.

[A crowd on one core](crowd-on-one-core.md) revises the order of service, for a deficit that is small and brief.

## Resumes

Before the handshake, a server knows only the port, the address and the ClientHello. A mark in the server name would need wildcard
certificates and DNS, and browsers send no custom ALPN. So resumes have a second port, where a request without a resume ticket is redirected.
Some networks block other ports than 443, so the last fallback and every second handoff name the entry port. Without TLS the ticket is read with `MSG_PEEK`.

The first run of the benchmark lost 63 of the 300. They had no edge among their fallbacks: its central relay was ten times as large, and is not reachable there.

## Waiting

One edge's share of a sale: 3,300 viewers of the Go client at 220 a second, of which the link holds 70%, for 50 s. No viewer missed in either row.

| Client | Handshakes | Queued answers | Edge CPU | Peak MB |
| --- | --- | --- | --- | --- |
| A connection for each retry, as in the first release | 5,901 | 3,590 | 36% | 36 |
| Keeps its connection (three runs; pinned, so it changes relay at every eighth retry) | 4,123 to 4,467 | 14,921 to 18,087 | 31 to 36% | 108 to 110 |

Hints follow the measured cost of a refusal, so the CPU use is the same, and a queued viewer that keeps its connection asks four to five times as often.
The first row is also before the change in `tls-records.md`; the rest of the memory is about 35 KB for each kept connection.

`http.Transport` completes the dial and handshake of a cancelled request, to keep the connection. For hedged attempts that means a signature each, so the Go client dials by itself.

## The link

300 plain viewers on a full link of 135 Mbit/s, with 12 s of refused joins. 2,700 refusals a second are a tenth of the link. One run each.

| Build | Worst delay at 2,700/s | At 8,000/s | Viewers that missed |
| --- | --- | --- | --- |
| 65937c9 | 3.1 s | 3.9 s, with 761 segments skipped | 300 |
| Refusals limited to the unreserved rate | 2.1 s | 3.7 s | 0 |
| And accepting paused when connections alone exceed it | 2.1 s | 2.1 s | 0 |

Without a flood it is 1.9 s. The wrong guess was that closing unanswered is free: SYN-ACK, ACK and RST are a third of a refusal. The kernel
sends none of them while the backlog is full. In the last row the generator ran out of descriptors for a third of its connections, since they hang.

## Falling behind

Lateness by capture time would move every viewer of a stream whose broadcaster's uplink stalls. Time within records grows only when the path to this
viewer is slow. A viewer cannot tell the relay's link from its own, so it tries one move and then backs off. These thresholds were chosen from the 4 s budget and are
tested on modelled transfers; they were not tuned on real networks.
