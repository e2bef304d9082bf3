# 600 edges on one machine

**Problem.** `many-edges.yaml` puts 600 edges, up to 200 cloud relays, 287,500 viewers and 5,000 broadcasters on one 32-core machine.
A minimal prototype on plain loopback carries 300,000 viewers on 9 cores. This system saturates the machine during the ramp, at about
170,000 viewers, and the run is void. The same file passes on several machines; see `first-release-scale.md`.

Unless stated otherwise, figures are busy cores in single runs of the scenario's first minute at 40% of its clients, on a virtual machine
whose other jobs used 2 to 7 cores.

## What grew with the square of the fleet, or with its size

| Cost | Change | Effect |
| --- | --- | --- |
| Every relay rebuilt all peers at each change of the view | Keep unchanged peers (`a47b209`) | Not measured alone |
| Every relay wrote the whole view to disk every 9 s while cloud relays were ordered | Write it every 40 s at 800 nodes | It was 0.57 core |
| Every relay was told of the one cloud relay with room, and took itself for one of 20 senders | Count the senders (`363f4e4`) | At half size 7,677 misses came with the first cloud relays; see `multi-machine.md` |
| An idle edge woke 993 times a second under load | One processor, shared timer wake-ups and batched upstream reads | 17.0 to 5.3 ms/s idle, and 49 to 22 ms/s with 300 viewers; see `edge-fan-out.md` |
| Starved edges dropped their links and redialled, with a TLS handshake each | A late link gets three times the timeout of a silent one | Redials had been 1.7 of the edges' 11 cores |

## Where the rest goes

| Cores | 15,000 viewers | Ramp, 85,000 | Steady, 102,000 and 12,000 queued | Full size: ramp, 130,000 |
| --- | --- | --- | --- | --- |
| Edges | 4.0 | 11.5 | 8.9 | 13.5 |
| Load generator | 0.9 | 6.4 | 4.4 | 9.2 |
| Central relays | 1.8 | 4.0 | 3.4 | 3.9 |
| Origins | 0.5 | 1.3 | 1.2 | 1.4 |
| Directory | 1.0 | 2.1 | 1.1 | 1.6 |

The last column has the 45 ms bucket described below. The profile is flat: no function has over 6% of the edges' time. About 7 cores of the
steady state are the kernel's packet path, mostly in the shaper's timer interrupts. A paced edge wakes 50 times a second with cold caches,
where the prototype wakes once. By extrapolation the top of the full ramp needs about 40 cores.

## Tried

| Design | Result | Kept |
| --- | --- | --- |
| Huge pages for the program's text, against TLB misses after each wake-up | Edges 4.0 to 3.8 idle, 11.5 to 10.6 in the ramp, 8.9 to 9.4 steady: noise. Collapsing the heap failed with `EINVAL` | No |
| A 45 ms token bucket, so that paced writes pass without a kernel timer (with the slower view cache) | All roles 19.0 to 13.9 steady, and 25.3 to 19.7 in the ramp. The full size still saturated at the same point: 3.5 million misses, a 13 s stall | No: it makes every emulated link more forgiving, and passes nothing more |
| Edges at nice 15 or 19, to protect the generator | Moves the failure from the generator to the edges | Nice 15 |

Estimated from the profile and not built: accepting connections on the pacer's grid (2 cores), half as many link heartbeats (1.5, but slower
failure detection), polling every 20 ms in the generator (1.3). Together with the deeper bucket they would leave the machine at 100%.

## Saturation does not end by itself

At half size one run was at about 25 cores when the directory's leader paused. 700 relays opened four TLS connections each to find the new one.
Edges fell behind, and each shed a tenth of its viewers to peers that had no more CPU than itself: 331,091 handoffs against 103,684 in the run
before, and no recovery until the crowd left. Shedding assumes that relays do not share processors, which holds in a deployment and not here.

## The largest size that passes

With all 600 edges, half of the clients was void twice (7,677 misses from the overrun above, then the saturation), and 40% once (2,714 misses,
while other jobs ran). A quarter passed, and is `scenarios/many-edges-quarter.yaml`. `scenario-runs.md` has the figures.
