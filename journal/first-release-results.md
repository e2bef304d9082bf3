# Scenario results of the first release

Each row is one run of commit `7840019` on default settings, on a seed not used before with that file, and every such run is listed. The machines
were virtual, with 8 or 32 AMD EPYC cores. A pass means no violation, and every limit of the file met. [Scenarios](../docs/reference/scenarios.md) defines the
figures, [scale](first-release-scale.md) has the runs on many machines, and [the journal](scenario-runs.md) those on other seeds and earlier commits.

| Scenario | Seed | Cores | Verdict | Goodput | Reach | Wait p99, s | Delivery p99, s | Ack p99, s | Cloud node-s | Peak viewers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `flash-sale` | 904 | 32 | pass | 0.987, 0.998 | 0.975 | 27.9 | 1.03 | 0.205 | 2,910 | 112,867 |
| `announced-sale` | 904 | 32 | pass | 1.023 | 0.994 | 0.17 | 1.01 | 0.164 | 3,273 | 113,412 |
| `cold-burst` | 905 | 8 | pass | 0.926, 0.881 | | 161 | 0.924 | 0.21 | 1,968 | 6,255 |
| `seller-surge` | 904 | 32 | pass | | 0.996 | 2.21 | 0.772 | 0.22 | 461 | 16,959 |
| `origin-overload` | 904 | 32 | pass | | 0.997 | 0.19 | 0.785 | 0.172 | 0 | 18,702 |
| `split-ownership` | 905 | 8 | pass | | 0.994 | 26.5 | 1.1 | 0.301 | 1,742 | 33,155 |
| `lost-disks` | 905 | 8 | pass | | 0.980 | 1.02 | 0.726 | 0.143 | 0 | 11,616 |
| `miss-storm` | 905 | 8 | pass | | 0.999 | 0.142 | 1.03 | 0.073 | 0 | 2,000 |
| `many-edges` | 903 | 32 | **void** (stall 103.26 s): 19,960,992 `missed_segment`, 17,780 `session_dropped` | 0.057, 0.022 | 0.047 | 190 | 85.1 | 137 | 332 | 77,544 |
| `channel-jump` | 903 | 32 | pass | 0.971 | 0.982 | 5.77 | 0.897 | 0.19 | 67 | 20,054 |
| `second-wave` | 905 | 8 | pass | 0.823 | 0.907 | 48.9 | 0.945 | 0.173 | 2,161 | 26,952 |
| `wrong-calendar` | 905 | 8 | pass | 0.833 | 0.896 | 50.7 | 1.02 | 0.2 | 1,727 | 28,266 |
| `edge-refill` | 905 | 8 | pass | | | 62.2 | 1.09 | 0.109 | 0 | 45,334 |
| `hall-faults` | 905 | 8 | pass | | | 0.08 | 0.986 | 0.146 | 0 | 1,212 |
| `gateway-faults` | 905 | 8 | pass | | | 0.156 | 0.802 | 0.319 | 0 | 1,212 |
| `gateway-chain` | 905 | 8 | pass | | | 0.06 | 0.889 | 0.12 | 0 | 1,213 |
| `flash-sale-small` | 905 | 8 | pass | 0.984, 0.997 | 0.965 | 33.3 | 1.15 | 0.269 | 3,032 | 28,060 |
| `announced-sale-small` | 905 | 8 | pass | 1.035 | 0.994 | 0.19 | 1.04 | 0.248 | 3,385 | 28,272 |

Goodput has one value for each window of the file. It is measured against a reference scaler's capacity, and so can exceed 1; for
`channel-jump`, `second-wave` and `wrong-calendar` it is measured against demand. Wait includes the queue.

**`many-edges` does not fit one 32-core machine.** Its 600 edges, cloud relays and load generator saturate the processors in the ramp, at about
170,000 of 287,500 viewers. The file passes [on 29 machines](first-release-scale.md). On one machine `many-edges-quarter` passes with all 600 edges and 69,206 viewers (seed 110,
commit `04de577`); 40% and 50% did not. See [the profile](many-edges.md).
`origin-overload` passes on one machine of 8 cores (seeds 109, 1101 and 1102: ack p99 0.19 to 0.22 s, acked share 0.65).

**`seller-surge` only just fits 8 cores.** It passed four runs of nine, on the faster machines. One run was void by a stall of 251 ms, and four saturated their machine;
see [the journal](ingest-cpu.md). `seller-rush` passes [on three machines](ladders.md#result).

## Random faults

`vokalo chaos` passed all 30 seeds from 500 to 529, on ten 8-core machines. The [audit](../test/audit/README.md)'s runs are in [its journal entry](audit.md).

## Against the baseline

`flash-sale` on seed 901, on an idle 32-core machine, alternating between the first version (`ec5b4a2`) and commit `b429e17`. No run had a violation.

| Run | Goodput | Reach | Wait p99, s | Delivery p99; worst, s | Ack p99, s | Cloud node-s | CPU s, load generator included |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 0.994, 0.998 | 0.974 | 27.7 | 1.01; 16.85 | 0.109 | 2,930 | 3,919 |
| `b429e17` | 0.986, 0.997 | 0.973 | 28.0 | 1.05; 2.68 | 0.187 | 2,936 | 1,577 |
| Baseline | 0.994, 0.998 | 0.974 | 27.9 | 0.94; 3.18 | 0.105 | 2,922 | 4,020 |
| `b429e17` | 0.991, 0.998 | 0.973 | 27.9 | 1.04; 2.88 | 0.190 | 2,977 | 1,528 |
| Baseline; failed, as a cloud relay exited by itself | 0.996, 0.998 | 0.975 | 27.7 | 0.97; 2.91 | 0.101 | 2,929 | 3,906 |
| `b429e17` | 0.997, 0.998 | 0.973 | 28.0 | 1.03; 2.67 | 0.183 | 2,941 | 1,549 |

Goodput and reach are level. The later commit uses 40% of the CPU, mostly by batching, and its acks and deliveries are about 80 ms slower at p99.

## All runs of `full-scale`

Each met every limit in `expect`, and had no violation other than missed segments, out of 398 million.

| Hosts | Seed | Verdict | Misses | Where relays fell behind |
| --- | --- | --- | --- | --- |
| 90, with 10 edges each | 108 | failed | 142,061 | 4 hosts that used 6.3 to 7.1 of their 8 cores |
| 113, with 7 edges each | 108 | passed | 0 | nowhere |
| 113, with 7 edges each | 901 | void: the load generator stalled for 0.36 s | 33,691 | 2 hosts from which the hypervisor took 3 cores |

A full relay that is short of CPU sheds viewers only after 3 s of lag, which is too late for some of them. The passing run is from
commit `0d1ea6f`.
