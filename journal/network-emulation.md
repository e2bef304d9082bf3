# Emulating links

## Problem

A scenario needs up to 800 nodes on one machine, each with a link that is shaped in both directions, counts headers, and
can lose packets silently by peer and direction. It must work in a user namespace, and cost little at 300,000 connections.
The kernel of the test machines has `tbf`, `htb`, `ingress`, `u32`, `cls_bpf` and `mirred`, but no `netem` and no `gact`.

## Options

| Option | Verdict |
| --- | --- |
| One namespace, an address per node on `lo`, `htb` classes | Not built. One qdisc lock for every packet of the machine; a packet between two nodes needs two classes, so a second pass through `ifb`; nodes would have to bind their source address |
| A namespace per node on a bridge | Not built. Needs a neighbour entry per pair of nodes, and floods unknown addresses to 800 ports |
| A namespace per node, routed through the launcher's namespace | **Chosen.** One `tbf` and one lock per link and direction, two permanent neighbour entries per node, no netfilter, no change to the nodes |

Creating 600 links one after another took 5.8 ms each (`BenchmarkAttach`).

Partitions could use `blackhole` routes, but those return an error to a local sender, and a drop on the sender's own device is
reported to its TCP. So packets are dropped where they arrive, by a classic BPF filter on the ingress hook. Classic BPF loads
in a user namespace; eBPF does not. Adjacent nodes merge into one range, so a tier costs seven instructions.

## Bucket depth and congestion control

One process (`GOMAXPROCS=2`) wrote one segment per connection and second, in batches of 10 ms, and read them at the other end.
Links were filled to 96% on the wire. CPU is that process's time per segment, sender and receiver together: median (range) of
three 3 s runs on the 32-core machine, with other work running.

| Link | 3,900 connections of 3.9 KB: µs | p99 delay | 560 connections of 150 KB: µs | p99 delay |
| --- | --- | --- | --- | --- |
| veth, unshaped | 46 (44–52) | 1 ms | 360 (271–366) | 1 ms |
| `tbf`, 1 ms bucket, Reno | 94 (92–96) | 9 ms | 2,429 (2,364–2,664) | 18 ms |
| **`tbf`, 10 ms bucket, Reno** | 58 (48–59) | 1 ms | 445 (429–449) | 5 ms |
| `tbf`, 10 ms bucket, BBR | 52 (48–53) | 1 ms | 529 (505–575) | 5 ms |

A shallow bucket arms a timer for almost every packet, and splits every offload packet larger than itself. With a 10 ms bucket a
paced batch passes at once. The price is that a link may exceed its rate by 10 ms' worth of bytes, once per idle period.

No case dropped a packet, and retransmissions stayed at or below 0.006%. Reordering by the veth's per-CPU backlog appeared only
with the 1 ms bucket (34 to 49 events a run), so receive packet steering is not used.

Wrong guess: BBR's pacing timers were expected to dominate. At small segments BBR and Reno are within noise, and at 150 KB BBR
costs 19% more. Reno stays, because a namespace may select it on any kernel.

## The site's link

`site_mbps` limits the sum of what several nodes send, and only to nodes outside the site. The site's nodes are therefore
joined to a router namespace of their own, and the one link from it to the other router is shaped. Traffic within the site
never reaches that link. The site must be on one host.

## Several hosts

Between hosts only the host's own address is routed, so nodes are told apart by port. Shaping by port in the host's namespace
would bring back the single lock, and each node would have to choose the source port of every outgoing connection. Instead each
node keeps its namespace, which holds the host's address and a block of 64 ports (`ip_local_port_range`), and a routing rule in
the host picks the namespace by destination port. Shaping and partitions are then the same code as on one machine. Address
translation would also work, but needs connection tracking and hides a packet's source node from the partition filter.
