# Scenario runs before the final commit

Every whole single-machine run from commit `ae100c7` on, except those made to compare the two sides of one fix, which are in that fix's entry.
`first-release-results.md` has the first release's. Earlier runs on the files' own seeds also passed for `flash-sale`, `announced-sale`, `cold-burst`,
`split-ownership`, `lost-disks` and `miss-storm`; `seller-surge` once had 2 misses from a false isolation at startup, and `origin-overload` was always void on 8 cores.

| Scenario | Commit | Seed | Cores | Verdict | Goodput | Reach | Wait p99, s | Delivery p99, s | Ack p99, s | Cloud node-s | Peak viewers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `flash-sale` | `ecda87d` | 902 | 32 | pass | 0.989, 0.998 | 0.974 | 29.3 | 1.02 | 0.199 | 2,914 | 112,569 |
| `flash-sale` | `04de577` | 101 | 32 | pass | 0.989, 0.997 | 0.975 | 27.7 | 1.04 | 0.198 | 2,913 | 112,235 |
| `flash-sale` | `526f57e` | 903 | 32 | pass | 0.983, 0.997 | 0.974 | 28.4 | 1.09 | 0.205 | 2,910 | 112,377 |
| `announced-sale` | `ecda87d` | 902 | 32 | pass | 1.021 | 0.994 | 0.177 | 1.06 | 0.186 | 3,314 | 112,908 |
| `announced-sale` | `04de577` | 102 | 32 | pass | 1.022 | 0.994 | 0.208 | 0.986 | 0.153 | 3,268 | 113,594 |
| `announced-sale` | `526f57e` | 903 | 32 | pass | 1.023 | 0.994 | 0.177 | 1.01 | 0.156 | 3,271 | 113,378 |
| `cold-burst` | `b429e17` | 103 | 8 | **void** (stall 0.36 s) | 0.936, 0.886 | | 161 | 1.02 | 0.281 | 1,982 | 6,303 |
| `cold-burst` | `b429e17` | 901 | 8 | pass | 0.918, 0.888 | | 161 | 0.982 | 0.262 | 1,956 | 6,228 |
| `cold-burst` | `b429e17` | 902 | 8 | pass | 0.936, 0.893 | | 161 | 1.13 | 0.319 | 2,002 | 6,233 |
| `cold-burst` | `f96d8be` | 103 | 8 | pass | 0.951, 0.888 | | 161 | 0.97 | 0.235 | 1,966 | 6,301 |
| `cold-burst` | `f96d8be` | 901 | 8 | pass | 0.917, 0.886 | | 161 | 0.99 | 0.308 | 1,952 | 6,212 |
| `cold-burst` | `f96d8be` | 902 | 8 | **void** (stall 0.30 s) | 0.937, 0.891 | | 161 | 1.04 | 0.31 | 1,989 | 6,243 |
| `cold-burst` | `526f57e` | 903 | 8 | pass | 0.926, 0.892 | | 161 | 1.08 | 0.23 | 1,994 | 6,225 |
| `cold-burst` | `c89b53e` | 904 | 8 | pass | 0.928, 0.891 | | 162 | 0.97 | 0.225 | 2,022 | 6,254 |
| `seller-surge` | `ae100c7` | 107 | 32 | pass | | 0.997 | 1.28 | 0.786 | 0.209 | 448 | 18,849 |
| `seller-surge` | `b429e17` | 902 | 32 | pass | | 0.996 | 3.28 | 0.773 | 0.217 | 500 | 17,715 |
| `seller-surge` | `f96d8be` | 107 | 8 | **void** (stall 70.21 s): 670,448 `missed_segment`, 555 `session_dropped` | | 0.434 | 77.2 | 4.6 | 154 | 949 | 15,197 |
| `seller-surge` | `526f57e` | 903 | 32 | pass | | 0.997 | 1.33 | 0.75 | 0.214 | 408 | 16,749 |
| `origin-overload` | `7b8b19a` | 109 | 32 | pass | | 0.998 | 0.191 | 0.795 | 0.174 | 0 | 18,867 |
| `origin-overload` | `5f4dc0a` | 902 | 32 | pass | | 0.997 | 0.189 | 0.789 | 0.177 | 0 | 17,078 |
| `origin-overload` | `f96d8be` | 109 | 8 | **void** (stall 0.47 s) | | 0.997 | 0.261 | 0.79 | 0.149 | 0 | 17,214 |
| `origin-overload` | `c89b53e` | 903 | 32 | **void** (stall 0.28 s) | | 0.996 | 0.21 | 0.774 | 0.165 | 0 | 17,113 |
| `split-ownership` | `b429e17` | 105 | 8 | pass | | 0.994 | 20.2 | 1.14 | 0.291 | 1,728 | 33,044 |
| `split-ownership` | `b429e17` | 901 | 8 | pass | | 0.995 | 20 | 1.14 | 0.284 | 1,726 | 33,139 |
| `split-ownership` | `b429e17` | 902 | 8 | pass | | 0.995 | 23.5 | 1.02 | 0.279 | 1,726 | 33,151 |
| `split-ownership` | `f96d8be` | 105 | 8 | pass | | 0.995 | 20.3 | 1.01 | 0.302 | 1,739 | 33,047 |
| `split-ownership` | `f96d8be` | 901 | 8 | pass | | 0.995 | 22.4 | 1.1 | 0.293 | 1,738 | 33,051 |
| `split-ownership` | `f96d8be` | 902 | 8 | pass | | 0.995 | 22 | 0.948 | 0.301 | 1,726 | 33,074 |
| `split-ownership` | `526f57e` | 903 | 8 | pass | | 0.996 | 18 | 1.01 | 0.275 | 1,715 | 33,035 |
| `split-ownership` | `c89b53e` | 904 | 8 | pass | | 0.995 | 18 | 0.934 | 0.31 | 1,725 | 33,051 |
| `lost-disks` | `b429e17` | 106 | 8 | pass | | 0.983 | 0.91 | 0.811 | 0.131 | 0 | 11,278 |
| `lost-disks` | `b429e17` | 901 | 8 | **void** (stall 0.76 s): 84 `missed_segment` | | 0.985 | 1.14 | 1.21 | 0.168 | 0 | 11,669 |
| `lost-disks` | `b429e17` | 902 | 8 | pass | | 0.983 | 1.1 | 0.712 | 0.148 | 0 | 11,195 |
| `lost-disks` | `f96d8be` | 106 | 8 | pass | | 0.985 | 1.31 | 0.944 | 0.129 | 0 | 11,262 |
| `lost-disks` | `f96d8be` | 901 | 8 | pass | | 0.987 | 1.22 | 1.4 | 0.132 | 0 | 11,107 |
| `lost-disks` | `f96d8be` | 902 | 8 | pass | | 0.985 | 1.29 | 0.823 | 0.13 | 0 | 11,541 |
| `lost-disks` | `526f57e` | 903 | 8 | pass | | 0.984 | 0.803 | 0.728 | 0.142 | 0 | 11,380 |
| `lost-disks` | `c89b53e` | 904 | 8 | pass | | 0.983 | 1.27 | 0.901 | 0.132 | 0 | 11,422 |
| `miss-storm` | `c89b53e` | 903 | 32 | pass | | 1.008 | 0.055 | 0.999 | 0.094 | 0 | 2,000 |
| `many-edges-half` | `5f4dc0a` | 110 | 32 | **void** (stall 0.26 s): 7,677 `missed_segment` | 1.013, 0.997 | 0.973 | 29.1 | 1.23 | 0.205 | 19,815 | 139,268 |
| `many-edges-half` | `363f4e4` | 110 | 32 | **void** (stall 5.82 s): 5,179,519 `missed_segment` | 0.668, 0.399 | 0.671 | 56.9 | 4.59 | 0.303 | 28,102 | 135,819 |
| `many-edges-light` | `ecda87d` | 110 | 32 | **void** (stall 0.53 s): 2,714 `missed_segment` | 1.010, 0.995 | 0.975 | 27.3 | 1.28 | 0.259 | 19,666 | 110,795 |
| `many-edges-quarter` | `04de577` | 110 | 32 | pass | 1.012, 0.997 | 0.972 | 30.7 | 1.11 | 0.274 | 20,283 | 69,206 |
| `second-wave` | `b429e17` | 901 | 8 | pass | 0.822 | 0.910 | 60.3 | 0.938 | 0.178 | 2,106 | 27,100 |
| `second-wave` | `f96d8be` | 901 | 8 | pass | 0.825 | 0.908 | 61.4 | 0.937 | 0.178 | 2,108 | 27,147 |
| `second-wave` | `526f57e` | 903 | 8 | pass | 0.822 | 0.910 | 48.1 | 0.945 | 0.172 | 2,154 | 27,053 |
| `second-wave` | `c89b53e` | 904 | 8 | pass | 0.803 | 0.888 | 85.3 | 0.906 | 0.171 | 2,154 | 26,891 |
| `wrong-calendar` | `b429e17` | 901 | 8 | pass | 0.761 | 0.823 | 64.5 | 0.957 | 0.205 | 1,760 | 27,805 |
| `wrong-calendar` | `f96d8be` | 901 | 8 | pass | 0.763 | 0.828 | 62.4 | 0.985 | 0.182 | 1,748 | 27,934 |
| `wrong-calendar` | `526f57e` | 903 | 8 | pass | 0.832 | 0.890 | 52.5 | 0.961 | 0.193 | 1,738 | 28,188 |
| `wrong-calendar` | `c89b53e` | 904 | 8 | pass | 0.832 | 0.894 | 51.1 | 1.05 | 0.201 | 1,734 | 28,208 |
| `edge-refill` | `c89b53e` | 904 | 8 | pass | | | 62.3 | 1.08 | 0.091 | 0 | 45,349 |
| `hall-faults` | `b429e17` | 901 | 8 | pass | | | 0.48 | 0.996 | 0.146 | 0 | 1,211 |
| `hall-faults` | `f96d8be` | 901 | 8 | pass | | | 0.906 | 1.02 | 0.151 | 0 | 1,206 |
| `hall-faults` | `526f57e` | 903 | 8 | pass | | | 0.07 | 0.992 | 0.141 | 0 | 1,215 |
| `hall-faults` | `c89b53e` | 904 | 8 | pass | | | 0.07 | 1.02 | 0.147 | 0 | 1,224 |
| `gateway-faults` | `b429e17` | 901 | 8 | **fail**: 324 `missed_segment` | | | 0.077 | 0.849 | 0.339 | 0 | 1,206 |
| `gateway-faults` | `f96d8be` | 901 | 8 | pass | | | 0.089 | 0.796 | 0.366 | 0 | 1,208 |
| `gateway-faults` | `526f57e` | 903 | 8 | pass | | | 0.079 | 0.796 | 0.318 | 0 | 1,212 |
| `gateway-faults` | `c89b53e` | 904 | 8 | pass | | | 0.13 | 0.798 | 0.309 | 0 | 1,219 |
| `gateway-chain` | `c89b53e` | 904 | 8 | pass | | | 0.06 | 0.864 | 0.118 | 0 | 1,219 |
| `flash-sale-small` | `b429e17` | 901 | 8 | pass | 0.988, 0.998 | 0.964 | 34.1 | 1.07 | 0.245 | 3,057 | 28,195 |
| `flash-sale-small` | `f96d8be` | 901 | 8 | pass | 0.988, 0.997 | 0.964 | 33.4 | 1.06 | 0.226 | 3,065 | 28,105 |
| `flash-sale-small` | `526f57e` | 903 | 8 | pass | 0.979, 0.994 | 0.965 | 33.4 | 1.07 | 0.248 | 2,985 | 28,104 |
| `flash-sale-small` | `c89b53e` | 904 | 8 | pass | 0.979, 0.997 | 0.967 | 32.9 | 1.09 | 0.24 | 3,021 | 28,149 |
| `announced-sale-small` | `b429e17` | 901 | 8 | pass | 1.032 | 0.994 | 0.19 | 1.03 | 0.229 | 3,178 | 28,154 |
| `announced-sale-small` | `f96d8be` | 901 | 8 | pass | 1.032 | 0.994 | 0.192 | 1.05 | 0.258 | 3,179 | 28,159 |
| `announced-sale-small` | `526f57e` | 903 | 8 | pass | 1.034 | 0.993 | 0.188 | 1.11 | 0.213 | 3,415 | 28,292 |
| `announced-sale-small` | `c89b53e` | 904 | 8 | pass | 1.032 | 0.993 | 0.19 | 1.1 | 0.23 | 3,255 | 28,201 |

`many-edges-half` and `-light` are `many-edges` with 50% and 40% of the clients; see `many-edges.md`. The failure of `gateway-faults` was a
real fault, fixed in `f96d8be`. The void runs on 8 cores are stalls of the load generator; the 84 misses of `lost-disks` are of the segment
captured during that stall.

Chaos seeds 142 to 189 all passed on `b429e17` and on `f96d8be`, seeds 300 to 329 on `526f57e`, and seeds 400 to 429 on `c89b53e`.

## While HTTPS, parts and the new HLS were being built

`second-release-results.md` has the runs of `78b1e67`. Before it:

| Scenario | Commit | Seed | Machines × cores | Result |
| --- | --- | --- | --- | --- |
| `https-sale` | `ae03e09`, the first release's nodes | 200 | 5 × 8 | Void. Goodput 0.11, 2.8 million misses, 3,350 dropped sessions; the autoscaler cancelled all ten boots |
| `flash-sale`, `split-ownership`, `lost-disks`, `miss-storm`, `gateway-faults`, `hall-faults` | `f4617ed` | 1101 | 1 to 8 × 8 | Pass |
| `origin-overload` | `f4617ed` | 1101 | 4 × 8 | Fail: 1,898 misses, ack p99 76 s. Every unhealthy link went from one machine to one other. Not reproduced on one or three |
| `real-crowd` | `4bc0330` | 201 | 1 × 32 | Stopped after a minute: the hypervisor took 30 to 39% of the CPU time |

The ramp of `real-crowd` alone, on an otherwise idle machine of 32 cores, alternating, three runs each. The figure is `join_answer_p99_s`.

| Length | Earlier commit | Later commit |
| --- | --- | --- |
| 85 s | `7c739e0`: 12.6, 9.36, 10.5 (two void) | `6c42634`: 5.02, 6.39, 5.0 |
| 70 s, on a host that withheld CPU | `6c42634`: 6.53, 6.36, 8.37 (one void) | `1e30447`: 14.4, 6.04, 4.87 (all void; the first had 54 misses) |

We had guessed that only the slower 8-core machines would miss that limit. The 32-core machine misses it too, although it passes `https-sale`:
part viewers and HLS players take the CPU that the handshakes need.

## Around de5a4c7

`docs/performance.md` has that commit's runs. These came before it, on hosts of 8 cores.

| Commit | Scenario and seed | Result |
| --- | --- | --- |
| 0803c30 | `lost-disks`, `miss-storm`, `cold-burst`, `flash-sale-small`, `origin-overload`, each 2702 | Passed |
| 0803c30 | `https-sale` 2702 | Void by a stall of 485 ms, with no violation |
| 0803c30 | `flash-sale` 2702, `seller-rush` 2702 | Failed, and void. All origins were on one disk of 8 GiB, which filled in the first; the second was not examined |
| 0803c30 | `auction` 2702 | Failed, with a part delay p99 of 0.609 s |
| b2bca32 and 5e76e0c | `auction` 2702, 2703, 2704 | 0.699, 0.540 and 0.401 s, against 0.601, 0.626 and 0.575 s. I had taken it for a regression |
| b2bca32 and 5e76e0c | `seller-rush` 2702 | Both passed, with goodput 0.960 |
| b2bca32 and 5e76e0c | `split-ownership` 2703 | 16 misses after a parent's pause, against a reach of 0.903. The low reach of de5a4c7 on seed 2710 is thus not new |
| b2bca32 | `repeated-failures` 2703, 2704; `slow-edge` 2703 | Passed |
| b2bca32, 2b73f71 | `real-crowd` 2703 on 8 hosts; 201 and 2704 on 13 | Void by stalls of 350 to 450 ms at the kill, with every limit met. A dead edge's viewers made their handshakes in three workers of one host |
| With a worker for each 400 of an edge's viewers | `real-crowd` 201, 2703, 2704 on 7 hosts | The first two passed. The third was void, with 51 misses and one dropped session |
| With resends that grow without a limit | `site-uplink` 300, 2705, 2706 | 150, 61 and 53 misses above the allowance, first of the segment captured just after the 1 s cut |

`browser-crowd` had a part delay p99 of 0.39 s on one idle machine (6dcf586), and 1.12 to 1.17 s on another (de5a4c7). The latter is about the delay of a whole segment, which a newcomer gets
while its edge has no CPU for parts. It was the machine, and that rule is deleted: see `browser-crowd.md`.

## A void run of `origin-overload` on 1daf57c

Seed 3101 ran on 8 cores while the audit and the video tests used the machine's other cores and its disk. The load generator stalled for 1 s, so the run was void.
It had 541,065 misses from 36 s on, 8,170 dropped sessions and a reach of 0.44. Alone on the machine, the same seed passed with a reach of 0.993.
The first run was not traced. It is probably the open fault of a saturated host.
