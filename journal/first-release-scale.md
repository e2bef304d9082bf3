# The first release at full scale

`full-scale.yaml` has 600 edges, 2.3 million viewers and 40,000 broadcasters, each client on its own TCP connection, at a hundredth of the
real bytes. It kills an edge and an origin and pauses the directory's leader during the peak.

The first release passed one run of three; [the other two](first-release-results.md#all-runs-of-full-scale) had misses on hosts that were short of CPU.

## What was run

The hosts were virtual machines with 8 AMD EPYC cores and 32 GiB, joined by a user-space tunnel. Their speed differs by up to a
factor of 2, and they lose CPU time to other tenants. Each column is one run, on the file's own seed, with no violation.

| | `full-scale-tenth` | `full-scale-third` | `full-scale` |
| --- | --- | --- | --- |
| Edges; central relays; origins | 60; 8; 4 | 200; 11; 12 | 600; 32; 32 |
| Cloud relays that booted | 14 | 40 | 116 |
| Peak demand | 230,000 | 766,667 | 2,300,000 |
| Peak viewers receiving | 224,139 | 749,124 | 2,224,146 |
| Peak broadcasters | 3,998 | 13,324 | 39,972 |
| Segments on time | 39.7 million | 132.9 million | 398.4 million |
| Goodput, 70 to 190 s (at least 0.90) | 0.994 | 0.993 | 0.983 |
| Reach, 70 to 190 s (at least 0.92) | 0.965 | 0.970 | 0.970 |
| Join answer p99 | 0.19 s | 0.21 s | 0.28 s |
| Wait p99, queueing included | 34 s | 30 s | 30 s |
| Delivery p99; worst | 1.05 s; 2.17 s | 1.07 s; 1.60 s | 1.15 s; 2.95 s |
| Ack p99 | 0.18 s | 0.18 s | 0.26 s |
| Cloud node-seconds | 2,518 | 7,299 | 20,473 |
| Hosts | 11 | 31 | 113 |
| with `directory`, `origin` | 2 for both | 4 for both | 2, 8 |
| with `central`; `broadcaster` | 2; 1 | 4; 3 | 11; 6 |
| with `edge+cloud+viewer` | 6 | 20 | 86 |
| `--batch-interval` | 10 ms | 10 ms | 20 ms |
| Busy cores at the peak, simulator included | 34 | 116 | 410 |
| Largest clock offset | 13 ms | 32 ms | 28 ms |

A viewer ran on the host of its first entry edge. Its packets crossed the tunnel only when it was redirected, handed off or served by
a relay elsewhere; cloud relays alone served 18% of the viewer-seconds at full scale. Broadcasters, central relays, origins and edges
were on different hosts. Every node's link was shaped, and packets between hosts were [batched](../docs/guides/simulation.md#several-hosts).

```sh
vokalo simulate scenarios/full-scale.yaml --output DIR --keys keys --start-time TIME --batch-interval 20ms \
  --host-index N --hosts h0=directory,h1=directory,h2=origin,...,h112=edge+cloud+viewer
vokalo verify DIR_OF_H0 ... DIR_OF_H112
```

`many-edges.yaml` needs about 29 hosts, 22 of them for edges, cloud relays and viewers. It [does not fit](many-edges.md) one machine of 32 cores.

## Cost

CPU time comes from `usage.csv`, over the whole run. It includes joins, idle time and the kernel's work in the process. Edges and cloud
relays are divided by the viewer-seconds that they served, the other rows by all viewer-seconds.

| CPU µs per viewer-second | Tenth | Third | Whole |
| --- | --- | --- | --- |
| Edge | 31.2 | 30.6 | 31.1 |
| Cloud relay | 28.2 | 27.8 | 27.1 |
| Central relay | 12.2 | 10.2 | 12.5 |
| Origin | 11.3 | 7.0 | 8.0 |
| Directory | 2.9 | 1.6 | 1.0 |
| All nodes | 57.0 | 48.8 | 51.8 |
| Load generator's viewers, not in the sum | 22.2 | 22.5 | 23.1 |

| | Tenth | Third | Whole |
| --- | --- | --- | --- |
| Directory: CPU seconds of all five replicas | 116 | 206 | 376 |
| Directory: cores of the replicas on the leader's host, busiest 3 s | 0.8 | 0.8 | 1.8 |
| Peak memory of a directory replica | 53 MB | 93 MB | 277 MB |
| Peak memory of an edge; central relay; origin | 39; 88; 136 MB | 40; 146; 142 MB | 42; 310; 159 MB |

## Real segment sizes and real faults

| Run | Conditions | Result |
| --- | --- | --- |
| `wide-area.yaml`, 14 hosts of 4 cores | Real sizes, no batching, 40 ms round trips between three sites, 0.5% loss to and from the viewers' 4 hosts, an edge's machine cut off for 15 s at the peak; default settings | Passes. 419 viewers at the peak, delivery p99 0.94 s, worst 1.75 s, clock offsets up to 10 ms |
| Power loss | Both halls at once (twice), all core nodes (once) | Each hall returned 928 of 928 acknowledged segments |
| Clock steps, 11 nodes | Every clock stepped by 30 s, forwards or back | No gap, worst delay 2.12 s, 1,448 of 1,448 acknowledged segments in both halls |

## What is extrapolated

- **Bytes.** Segments had 500 to 3,200 bytes and an edge's link 45 Mbit/s. The counts of connections, joins and messages are real; the
  CPU, disk and memory for a hundred times the bytes are not. [Performance](../docs/performance.md) measures those on single nodes.
- **Viewers** used the push protocol without TLS. HLS and TLS were not run at this scale.
- **The network** had no loss and only the batching's delay. Delay and loss were run with 419 viewers.
- **Machines.** Several nodes shared each host, and a cloud relay was a process that started after the file's boot delay.
- **Storage.** The read-back checked about a million of the 9.8 million acknowledged segments in each hall, including those near each fault.
