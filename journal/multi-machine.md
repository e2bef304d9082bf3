# Running the full scale on many machines

## Problem

`full-scale.yaml` kept about 400 cores busy, so it has to run on many machines. The available ones were 8-core virtual machines joined
by a user-space tunnel. Their processors differ in speed, and the hypervisor took up to 4.5 of a machine's 8 cores at times. Each
figure below is from one run unless it says otherwise. `first-release-scale.md` has the runs that pass.

## 1. The tunnel's packet rate

`flash-sale.yaml` (113,000 viewers) ran on 22 hosts with almost no drops, because most viewers share a host with their edge.
`full-scale-tenth.yaml` on 24 hosts degraded as soon as cloud relays took viewers, who then cross hosts. The tunnel has one thread per
host. It reached 95% of a core at about 17,000 packets a second, and dropped 5 to 18% of them.

| Option | Verdict |
| --- | --- |
| More, smaller hosts | Not run. The plan for the tenth alone had 76 |
| Redirect to a few cloud relays per edge | Not built. It changes the product, and the simulator would still have to put those relays on the edge's host |
| Move a viewer to the load worker on its relay's host | Not built. Workers would share a viewer's state across hosts |
| Multiplex viewers over one connection per pair of hosts | Not built. A viewer would no longer have its own TCP connection to its relay |
| **Pack the IP packets for each host into one datagram per interval** | **Chosen** (`--batch-interval`). Connections stay end to end, and the nodes are unchanged |

The tunnel's cost is mostly per packet, and its MTU is 60,000. With 10 ms batches the tenth ran on 11 hosts. The busiest carried 106,000
packets a second, no tunnel used more than 26% of a core, and nothing was dropped. At full scale, with 20 ms, the figures were 132,000
and 43%. A host sends up to one datagram per peer and interval, so the interval has to grow with the number of hosts.

The price is up to one interval of delay each way, and about 100 cores in the launchers at full scale. That figure includes the
receiving TCP, which runs inside the write to the device.

Wrong guess: that the number of hosts had to grow, and the product's redirects had to become local. Neither was needed.

## 2. A relay that restarts beside a queue

With the tunnel out of the way, the tenth met every limit but had 132 misses. All 20 saved examples were on the edge that had been
killed, 6 s after its restart. It had filled in about a second, its write lag reached 2.6 s, and a link that is 93% reserved needs
many seconds to catch up.

`edge-refill.yaml` repeats this five times on one machine. It had 1,617, 1,050 and 1,414 misses on three seeds. A log of the relay at
each tick showed two causes:

- With a queue everywhere, every relay spends its whole spill budget at every hint. The edge admitted 716 viewers and refused about
  700 more. A response of 650 to 900 bytes is larger than a low segment at this byte scale.
- The fan-out served its groups in equal turns. The smaller groups kept their pace, so the whole backlog fell on the largest.

| Change | Misses | Worst delivery | Worst write lag after a restart |
| --- | --- | --- | --- |
| None (three restarts) | 808 | 3.03 s | 2.9 s, where segments are skipped |
| Charge accepts to the join tokens (three restarts) | 1,034 | 3.04 s | 2.9 s |
| Charge accepts and refusals to the join tokens (three seeds) | 870, 537, 824 | 3.07 s | |
| Spill surcharge of 6 refusals (three restarts) | 0 | 2.98 s | 2.9 s |
| Longer turns for overdue groups | 878 | 3.07 s | 2.9 s |
| Longer turns, surcharge of 6 | 0 | 2.12 s | 2.0 s |
| **Longer turns, surcharge of 12** | **0** | **1.52 s** | **1.0 s** |
| The same, and accepts charged | 0 | 1.58 s | 1.0 s |

The surcharge applies only while the queue exceeds all free capacity, and is in bytes, so it matters little with real segment sizes.
The viewers of the run received 0.35% fewer segments. Goodput before and after this and the next change was 0.981 and 0.983 in
`flash-sale-small.yaml`, and 0.922 and 0.946 in `cold-burst.yaml`.

Wrong guess: that the relay should protect itself by admitting more slowly. It still advertised its free capacity, so the fleet kept
sending, and each refusal cost nearly as much as an accept. That version also raised the p99 wait from 66 s to 77 to 80 s.

## 3. Free cloud relays are not a sample

This was found by reading the code for the previous problem, and its effect was not measured alone. A relay divides a peer's free
capacity by the size of its load sample, about 60. But the directory adds up to 8 free cloud relays to every sample, so all 600 edges
hear of the first ones to boot, and together would send ten times their budget. The hint now carries the number of free cloud relays,
from which each relay computes how many others hear of the same ones.

## 4. Starved hosts

The third passed at the first attempt, on 31 hosts. The whole, on 90 hosts with 10 edges each, met every limit but had 142,061 misses
in 398 million deliveries. All 39 relays that cut their rate were on 4 of the 60 edge hosts, which peaked at 6.3 to 7.1 busy
cores. Those hosts held edges of the two busiest regions, and two of them used 260 and 266 CPU seconds for their edges, where the mean
was 178. Edges run at a lower priority than the load generator, and a full link cannot make up the time that its process waits for a core.
With 7 edges on each of 86 hosts no relay cut its rate, and the run passed. That build also grew a relay's descriptor table at start,
so the two runs differ in more than the layout.

I took that layout for enough. A third run on it, with seed 901, was void. From 96 s to 112 s the hypervisor took 3 cores from each of
two hosts, the load generator stalled for 0.36 s, and there were 33,691 misses. Only relays on those two hosts cut their rate. With 86
edge hosts, one bad quarter of a minute on any of them fails the run. Shedding sooner than after 3 s of lag was not tried.

The first run of `many-edges.yaml`, on 20 hosts, was void. From 130 s the hypervisor took up to 4.5 cores from one host, whose load
generator stalled for 1.1 s. There were 132,834 misses and 420 dropped sessions.

That run showed a weakness. Within 4 s all eight central relays, which had cores to spare, found their viewers late, took
it for a slow link, and cut their rate; one went from 140 to 10 Mbit/s in three steps. The likely cause is that those viewers ran on
the starved host. The most reads of one segment from the origins rose from the usual 4 to 91. A relay whose load is mostly
node links now ignores late viewers unless those links are late too. That has a unit test; the starved host was not reproduced.

On 29 hosts the scenario passed. Its worst delivery stayed near 3 s from 152 s to 207 s, though no relay cut its rate. The cause was not found.

`seller-surge.yaml` passes on 9 hosts, but was void and collapsed on one 8-core host and on five. On five, the host with half of the central
relays fell silent for over half a second at 46 s, just as the broadcasters peaked. Hosts then ran at 7 cores and more, and the ack p99 reached
115 s. Whether the system would recover from that stall with CPU to spare is not known.

## 5. Delay and loss

`wide-area.yaml` ran on 13 hosts with real segment sizes, 40 ms between sites, 0.5% loss towards viewers, and an edge's machine cut off
for 15 s at the peak. The first attempt failed through false congestion cuts. The second had 12 misses. The third, with BBR on long
paths and a 0.8 s timeout inside a record, passed: delivery p99 1.07 s, worst 2.65 s, 422 viewers at the peak, clock offsets up to
49 ms. `slow-link-detection.md` has the detector's side. A later run on 14 hosts, with the loss in both directions, passed with a
worst delivery of 1.75 s.

## 6. Power loss and clock steps

These found nothing. Power was cut to both halls at once (twice) and to all core nodes (once), and each hall returned 928 of 928
acknowledged segments. With the clocks of all 11 nodes stepped by 30 s forwards or back, there was no gap, the worst delay was 2.12 s,
and both halls returned 1,448 of 1,448.

## 7. A rare failure that many machines found

Running one scenario per machine made repeats cheap. `gateway-faults.yaml` failed once with 324 misses, and then passed 18 times on the
same code. The logs showed two faults of the system in a row:

1. A paused central relay resumed, found its peers gone and its load too, and cut its link to 5%. The other three overloaded, and
   broadcasters moved between them.
2. The next partition hit broadcasters that had moved within the last 4 s. Their first handoff offer was held back, and the next came
   2 to 6 s later.

A relay now ignores isolation for 2.5 s after a pause, and a held offer follows after 400 ms when no hall is heard. Repeats could not
judge that: each change alone and both together also passed 18 of 18. `gateway-chain.yaml` forces the second fault. On three seeds it had
290, 451 and 450 misses before, and none after, with a worst delivery of 1.45 s. The first change has only a unit test.

## What did not become a bottleneck

The directory's five replicas used 116, 206 and 376 CPU seconds at the three sizes, so its cost per viewer falls as the fleet grows.
The records of the 4.2 million sessions of a full run take 28 MB.
