# Fan-out at the edge

An edge sends the same segment to thousands of sockets every second. The target was twice nginx's viewers per core,
4 KB per viewer (16 KB with TLS), 10,000 joins and 12,000 refusals per core and second, and under 10 ms for a coalesced waiter.
`docs/performance.md` has the result and the commands.

Costs are µs of user and kernel time per viewer-second, from `bench/edge`, with every run listed. "Idle" is a 32-core virtual
machine that ran nothing else, though up to three benchmarks ran at once on separate cores. "Shared" is one of the same type
with other jobs and a newer kernel. An ablation is the finished relay with one change undone. Compare only within a table.

## The design

Prototypes showed that pushing, not the choice of system call, is the large gain: a bare `write` loop cost 48 µs and nginx
103 to 146. A goroutine per viewer under net/http cost little more CPU (56) but 25 KB of memory. io_uring cost 49, so it was
not built. Hence one worker goroutine for any number of viewers, one shared copy of each segment, and a cursor per viewer.

The benchmark then gave nginx every advantage that we found: aligned polls, huge pages, one write per TLS response and no slow
start after idle. That took nginx to about 72 µs, and put twice its rate out of the bare loop's reach.

## Getting the bytes to the socket

Idle machine:

| Case | `write` | `sendfile` from huge pages | `tee` and `splice` (chosen) |
| --- | --- | --- | --- |
| 150 KB | 56.9, 59.9, 42.3 | 36.8, 40.4, 39.8 | 31.9, 32.8, 29.2 |
| 320 KB | 85.6, 77.7, 89.8 | 66.4, 77.1, 76.4 | 50.2, 55.9, 58.8 |
| 150 KB, MTU 1,500 | 59.1, 55.0, 50.9 | 49.5, 56.9, 52.5 | 34.5, 35.1, 34.3 |
| 150 KB over HLS | 75.7, 67.6, 71.4 | 52.6, 48.7, 50.7 | 47.4, 46.1, 48.7 |

`write` allocates, zeroes and fills pages for each viewer. `sendfile` from a memfd avoids that, but paid only on a huge page
(commit adeefdc; it was `internal/pagefile` until 4e34074). It left us at 1.84 times nginx, 1.13 times at 320 KB, and gained
nothing at an MTU of 1,500.

Its profile had 84% in `sendfile` but only 66% in `tcp_sendmsg`. The difference is work for each 4 KiB page: lookup, reference,
confirmation and release. The kernel also sends 16 pages at a time, and processed acknowledgements between those writes (19%).

Both follow from the size of a pipe's buffers, and a pipe accepts larger ones from a socket. `internal/sharedpipe` writes a
segment to a Unix socket in 32 KiB pieces and splices them into a pipe. Each viewer then costs one `tee` and one `splice`
of five buffers in place of 37, in one `sendmsg`. It needs no huge pages and no background goroutine. The price is a descriptor for
each popular segment, and a transfer pipe that must be discarded after a partial write, or its rest would reach the next viewer.

Tried on top of `sendfile`, on the shared machine, and dropped:

| Change | Case | Without | With |
| --- | --- | --- | --- |
| `TCP_CORK` around the call | 150 KB | 46.2, 49.0, 44.9 | 48.9, 48.1, 47.3 |
| | 320 KB | 96.1, 89.6, 85.8 | 82.0, 75.0, 74.7 |
| | MTU 1,500 | 61.5, 61.2, 58.5 | 64.4, 60.7, 58.6 |
| One worker in place of two | 150 KB | 48.5, 42.3, 47.3 | 45.7, 43.1, 46.0 |
| | 320 KB | 89.3, 85.1, 87.6 | 83.7, 83.7, 90.6 |
| For comparison, the pipe | 150 KB | 45.0, 44.8, 43.4 | 41.3, 39.7, 41.2 |
| | 320 KB | 82.2, 82.9, 89.0 | 62.4, 60.2, 70.6 |
| | MTU 1,500 | 60.5, 61.7, 61.3 | 39.8, 40.5, 41.4 |

The cork was meant to prevent short packets between the 16-page writes. At 150 KB there were hardly any: a socket sent 30 data
packets for nine segments without it and 28 with it. The guess behind one worker was contention on the huge page's reference count.

What remains is TCP: 75% in `tcp_sendmsg`, 48% in loopback's receive path, 4% in the scheduler and 4% in the sweep. nginx pays
the same per byte, so the lead shrinks as segments grow, and three times nginx is out of reach at 150 KB on loopback.

Three more runs with nothing beside them gave 31.7, 32.3, 29.3 against nginx's 72.1, 66.6, 69.4, and with TLS 82.0, 124.3, 84.7 against
217.9, 227.2, 206.1. nginx serving static files, with no upstream, cost 58.5, 58.9, 53.7: twice that rate is not reached.
Three at commit b429e17 gave 32.2, 31.1, 33.0 against 64.7, 66.9, 64.1, and with TLS 94.5, 97.2, 108.6 against 233.2, 217.6, 226.2.

## TLS

The sealer and its assembly were removed later; see `tls-records.md`.

Every viewer has its own key, so the bytes cannot be shared. Idle machine, 150 KB:

| Sender | Cost |
| --- | --- |
| `crypto/tls`, records coalesced into one write | 109.8, 104.3, 120.2 |
| `tlsrecord.Sealer` with the standard library's AES-GCM | 93.1, 92.8, 113.7 |
| `tlsrecord.Sealer` with AES-GCM on 512-bit registers (chosen) | 93.1, 86.8, 91.9 |

On the shared machine the two steps together went from 125.5, 120.1, 110.4 to 78.9, 77.4, 81.7, in builds that also differed in
other ways. The sealer's certain gain is memory: 4.6 KB per viewer, against 13.7 KB for a prototype on `crypto/tls`. The gain of
the assembly by itself is within the noise here. Kernel TLS was not available on these machines.

## Joins and refusals

net/http starts goroutines, allocates buffers and registers with the poller for a connection that is hijacked or closed at
once. With `TCP_DEFER_ACCEPT` the request is already there at `accept`, so the accept loop answers it. Idle machine, one core:

| µs each | Through net/http | In the accept loop (chosen) |
| --- | --- | --- |
| Join | 121.3, 110.9, 115.2 | 50.2, 48.4, 49.7 |
| Refusal | 87.7, 86.0, 91.8 | 35.3, 39.5, 34.0 |

The ablation flatters the change for joins, since its connections pass through the new listener before net/http. Against the
commit before it, on the shared machine, a join went from 93 to 66 µs and a refusal from 87 to 30.

Admitted viewers' p99 does not rise during a join storm. During a refusal storm on a full link it rises by about 60 ms, to
970 ms; through net/http, which refuses 2.5 times more slowly, it rose by about 25 ms.

## The first crowd

500 waiters on a cold stream had a p99 of 9 to 86 ms, and the first round of each process was always the worst. That pointed away
from coalescing. Linux doubles a process's descriptor table on demand, and in a threaded process each doubling waits for an RCU
grace period, inside `accept`. The relay now grows the table to 16,384 when it starts. Idle machine, p99 in ms:

| Round | Before | After |
| --- | --- | --- |
| First crowd, 150 KB | 49.2, 61.9, 66.3 | 3.0, 2.8, 2.0 |
| First crowd, 50 KB | 70.6, 48.6, 44.4 | 1.8, 1.4, 0.9 |
| The 18 later rounds | 0.9 to 14.9 | 0.7 to 3.3 |

The benchmark changed too, for both columns. Its waiters used to send their requests exactly when `TCP_DEFER_ACCEPT` expires, one
second after connecting, and right after the previous round's 500 viewers had been closed; later rounds then took 9 to 40 ms. It now
measures connections that were idle for 0.1 s and for 2 s, a second after the close. A relay still stalls once at 16,384 descriptors,
and at each doubling after that.

## Wake-ups of a small relay

With hundreds of relays on one machine, a wake-up (about 150 µs with cold caches) costs more than the bytes. Ablations on
the idle machine, with 300 viewers of 4 KB segments:

| Relay | Cost |
| --- | --- |
| As shipped | 32.0, 31.3, 35.9 |
| Runtime timers in place of `internal/alarm`'s `timerfd` | 44.8, 46.2, 49.8 |
| Ordinary system calls in place of `internal/rawio`, so that the runtime's monitor thread wakes | 42.8, 45.0, 49.0 |
| Two processors, and upstream links read as data arrives | 39.9, 40.0, 45.5 |

When they were added together, on the shared machine, an idle edge went from 17.0 to 5.3 ms of CPU a second, and one with 300 viewers
from 49 to 22 ms and from 993 to 133 context switches. Those are single runs.

## Memory

A viewer is a descriptor, a cursor and a probe, with no goroutine and no buffer. The first 30-minute TLS soak ended between its sixth and
ninth minute, when a client's write failed with a broken pipe on a machine at a load average above 100. The cause was not
found. The second completed, flat, and is the one in the documentation.
