# The CPU time of a broadcaster

## Many small streams

`seller-surge.yaml` has 4,000 broadcasters of 10 KB/s after the byte divisor. On one machine of 8 cores it was void: the load generator stalled for 55 s or more.
The profile showed no hot function. Most of the time went to one write, one packet and one wake-up for each segment on each link.

| Change | Result | Kept |
| --- | --- | --- |
| A busy link writes whole segments every 40 ms; one processor for each central relay; fewer collections on an origin with a small heap | Together 5.3 to 4.2 busy cores at 60% of the size. The full size still collapsed, in two runs of two | Yes |
| Every 80 ms | No gain above the difference between machines; ack p99 rose from 0.25 to 0.29–0.36 s | No |
| The same nice value for origins, central relays and edges, below the load generator's | No collapse in five runs of six of the first 80 s; four of those were void by a stall of 270 to 305 ms | Yes |
| One processor for each origin, nice 15, the batch policy, and raw system calls in the generator's broadcasters | Four runs of six passed | Yes |

The collapse was a feedback loop. Edges at nice 15 starved first, their broadcasters resumed elsewhere and resent, and the generator, with one thread against each of the nodes' many,
fell behind. A node that gets less CPU works in larger batches and so needs less; the generator cannot.

One processor for every central relay with a small link was a wrong guess: under a large byte divisor such a relay has thousands of broadcasters.
`vokalo simulate` now decides it, from the number of nodes on the machine.

Full runs, each alone on a virtual machine of 8 cores. The machines differed: before the surge, the same load kept 1.4 to 2.9 cores busy.

| Change | Seed | Verdict | Reach | Ack p99, s |
| --- | --- | --- | --- | --- |
| As above | 107, 108 | pass | 0.995 | 0.24 |
| | 109, 110, 111 | void: saturated | 0.45 to 0.49 | 179 to 192 |
| Publishers' timers on the wake-up grid | 107, 109 | pass | 0.995, 0.994 | 0.23, 0.42 |
| | 111 | void by a stall of 251 ms; no violation | 0.994 | 0.28 |
| | 110 | void: saturated | 0.51 | 131 |

The peak takes 4 to 6.5 cores where it passes. The largest item left is the generator's writes, 7% of the time; most of the rest is the kernel's TCP stack, spread over every link.

## RTMP

`make bench-ingest` first gave 0.67 times nginx, with 60 sellers on a shared machine. The profile was wake-ups: an encoder sends 77 packets a second, and a chunk is of no use before its last.
The rest is from one idle machine, in µs per stream-second; nginx cost 1,810 to 2,150 there.

| Change | RTMP | Native |
| --- | --- | --- |
| Sockets beyond the first eight are polled, and left unread for 150 ms after a chunk | 2,040 | |
| Shared buffers in the publisher and the gateway | 1,860, 2,180 | |
| Every socket polled, 175 ms, a 96 KB read, fewer collections, aligned timers | 1,570 to 1,940 | 1,060 to 1,320 |
| The link's writer keeps its buffer, and copies no whole record batch | 1,700 to 1,860 | 810 to 920 |

Runs vary by as much as a row gains. The first eight unpolled sockets caused twelve times the poller's wake-ups, so that exception, copied from the gateway, was wrong here.

Before the last row, 28% of the time was TLS and the two sends, 22% reading and parsing RTMP, 11% packaging, 10% copies on the link, and 9% the scheduler and collector.
The first two alone are about the whole budget for twice nginx, 940 µs. Each byte is still allocated three times: as a message, as a part, and in the publisher's resend buffer.
Passing chunks to the gateway's session without the publisher's encoding and pipe would remove about 6%; it was not built.
