# Earlier measurements

These figures are of commits before 0b53b999, with the methods of their time. [Performance](../docs/performance.md) has the current ones.
The sections Delay, Parts, Overload, Relay memory, Sellers per core and Origin were measured on the second release, 5e76e0c. Where another section names no commit, none was recorded with its figures.

Unless a section says otherwise, the figures are from an otherwise idle virtual machine: 32 AMD EPYC vCPUs, 125 GiB,
ext4 on a virtual disk, Linux 6.18, Go 1.26 and Debian's nginx 1.22.1. Traffic runs over loopback; **no network card was
measured**. Cells are the median (range) of three runs, or as many as stated, that alternate between the sides. Costs vary by about 15% between
runs, so compare ratios. KB is 1,000 bytes.

## Scenarios

```sh
vokalo simulate scenarios/NAME.yaml --seed SEED --output out/NAME
```

The runs have default settings. Unless a row names its commit, they are of de5a4c7, and `many-edges` of 764b9c9. The machines were virtual, with AMD EPYC cores, and lose CPU time to other tenants.
Between [several](../docs/guides/simulation.md#several-hosts), packets were batched for 10 ms. A pass means no violation, and every limit of the file met. [Scenarios](../docs/reference/scenarios.md) defines the figures.

| Scenario | Seed | Machines × cores | Verdict | Goodput | Reach | Join answer p99, s | Ack p99, s | Peak viewers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `browser-crowd` | 302 | 1 × 32 | pass (1daf57c) | 0.891 | 0.996 | 0.27 | 0.10 | 12,938 |
| `browser-crowd` | 3101 | 1 × 32 | pass (1daf57c) | 0.909 | 0.996 | 0.33 | 0.12 | 12,922 |
| `browser-crowd` | 3102 | 1 × 32 | pass (1daf57c) | 0.906 | 0.996 | 0.25 | 0.11 | 12,925 |
| `real-crowd` | 201 | 1 × 32 | pass (3b56d47) | 0.939 | 0.923 | 0.41 | 0.13 | 37,901 |
| `real-crowd` | 3101 | 1 × 32 | pass (3b56d47) | 0.952 | 0.920 | 0.44 | 0.12 | 37,933 |
| `real-crowd` | 3102 | 1 × 32 | pass (3b56d47) | 0.945 | 0.924 | 0.33 | 0.13 | 37,945 |
| `announced-sale` | 2710 | 8 × 8 | pass | 1.022 | 0.994 | 0.16 | 0.29 | 112,358 |
| `announced-sale` | 102 | 8 × 8 | pass ([later](full-size-runs.md#question-of-the-fifth-run)) | 1.010 | 0.995 | 0.20 | 0.45 | 112,781 |
| `cold-burst` | 3101 | 1 × 8 | pass (1daf57c) | 0.940, 0.887 | | 0.14 | 0.26 | 6,258 |
| `hot-region` | 301 | 1 × 8 | pass (1daf57c) | | 0.828, 0.997 | 0.15 | 0.22 | 17,968 |
| `hot-region` | 3101 | 1 × 8 | pass (1daf57c) | | 0.827, 0.998 | 0.14 | 0.27 | 18,021 |
| `hot-region` | 3102 | 1 × 8 | pass (1daf57c) | | 0.829, 0.997 | 0.15 | 0.26 | 18,038 |
| `site-uplink` | 300 | 1 × 8 | pass (1daf57c) | | 0.942 in the shortage, else 0.993 or more | 0.16 | 0.22 | 7,778 |
| `site-uplink` | 3101 | 1 × 8 | pass (1daf57c) | | 0.944 in the shortage, else 0.993 or more | 0.19 | 0.23 | 7,793 |
| `site-uplink` | 3102 | 1 × 8 | pass (1daf57c) | | 0.946 in the shortage, else 0.995 or more | 0.20 | 0.23 | 7,788 |
| `repeated-failures` | 3101 | 1 × 8 | pass (1daf57c) | 0.999 | | 0.18 | 0.19 | 6,401 |
| `auction` | 3101 | 1 × 8 | pass (1daf57c): part delay p99 0.59 s | 1.003 | | 0.24 | 0.13 | 4,059 |
| `seller-surge` | 2710 | 3 × 8 | pass | | 0.995 | 0.22 | 0.37 | 17,713 |
| `seller-rush` | 2710 | 3 × 8 | pass | 0.960 | 0.995 | 0.19 | 0.27 | 19,891 |
| `origin-overload` | 3101 | 1 × 8 | pass (1daf57c) | | 0.993 | 0.43 | 0.43 | 17,112 |
| `lost-disks` | 2710 | 2 × 8 | pass | | 0.977 | 0.15 | 0.15 | 11,202 |
| `miss-storm` | 2710 | 5 × 8 | pass | | 1.010 | 0.05 | 0.09 | 2,000 |
| `many-edges` | 2701 | 29 × 8 | pass | 0.987, 0.995 | 0.964 | 0.23 | 0.35 | 278,043 |

Goodput has one value for each window of the file. It is measured against a reference scaler's capacity, and so can exceed 1. In `browser-crowd` 99% of the
viewers were playing within 0.9 s, and an edge's memory peaks at 280 to 420 MB. `auction` can fail when its paused relay is the sale's gateway, with a part delay p99 of 0.6 to 0.7 s.

Where a file has a `byte_divisor`, segments had a fraction of their real
bytes, so the counts of connections and messages are real, and the CPU and disk for the bytes are not. The sections below measure those on single nodes.

The files `https-sale`, `flash-sale`, `starved` and `split-ownership` failed on seed 2710 at de5a4c7. At bc340bd6, `swipe-feed` failed on seed 505 with a reach of 0.335 and no violation,
on 8 cores of a machine whose load average was 78.

### Shared links and failures together

One run for each seed, of commit 788b9ecf. Two ran at a time on a virtual machine with 32 AMD EPYC vCPUs and Linux 6.18, each on 16 cores and in its own network namespace.
None was void. Steal time was about 2% in `region-loss` 502 and `hall-loss` 503, and at most 0.2% in the others.

| Scenario | Seeds | Verdict | Reach in each window | Site bits for each delivered bit |
| --- | --- | --- | --- | --- |
| `push-surge` | 501, 9101, 9102 | 3 of 3 pass | 0.962 to 0.964; 0.974 to 0.980 | 0.089 to 0.093 |
| `swipe-feed` | 505, 9101, 9102 | 3 of 3 pass | 0.906 to 0.910 | 0.369 to 0.373 |
| `region-loss` | 502, 9101, 9102 | 3 of 3 pass, with 20, 10 and 23 misses that the file allows | 0.936 to 0.937; 0.997; 0.950 to 0.951; 0.997 | 0.096 to 0.109 |
| `hall-loss` | 503, 9101, 9102 | 3 of 3 pass | 0.997 to 0.998 in each | |
| `cloud-reclaim` | 511 | pass | 0.969 | 0.121 |
| `slow-machines` | 9101 and 9102 twice each, 7741 | 5 of 5 pass, with 0 to 42 misses that the file allows | 0.900 to 0.918 | |

The runs of `slow-machines` are of af1798f3 and b2345f88, on 8 cores each. Its verdict varies between runs of one seed, and it can still fail if the sale's gateway stalls with the others;
see [the journal](stalls-that-add-up.md).

These are of earlier commits, with the file's seed and 16 cores unless stated. The hypervisor took up to 12% of their time.

| Scenario | Verdict | Reach in each window |
| --- | --- | --- |
| `site-uplink` | pass (1ba2635d) | 0.971 in the shortage, else 0.995 or more |
| `repeated-failures` | pass (1ba2635d), with goodput 1.007 | |
| `browser-crowd` | pass on 32 cores shortly before 6f13cab7, with goodput 0.931 on seeds 302 and 1, where 0001eadc had 0.885. On 16 shared cores seed 2 was void, with 0.82 | |

### Phones as viewers

`vokalo simulate scenarios/phone-crowd.yaml --seed N`, with tracing added, one run each on 16 cores. Seeds 506 and 1 ran on commit b2345f88, and seed 2 [before its last changes](first-picture.md#more-margin).
The share of misses includes those that the faults allow.

| Seed | Verdict | Goodput | First picture p50, s | p95, s | Missed on the poor path |
| --- | --- | --- | --- | --- | --- |
| 506 | pass | 0.870 | 0.30 | 0.95 | 0.79% |
| 2 | pass | 0.870 | 0.29 | 0.95 | 0.78% |
| 1 | **fail**: part delay of 1.4 s at p99 | 0.876 | 0.29 | 0.94 | 1.04% |

### Phones as sellers

`vokalo simulate FILE --seed N` of commit f9b4cd53, one run for each of the seeds 507, 1 and 2, on 3 cores of a shared machine. In `phone-sellers-cubic` the sellers cannot select BBR.
Its poorest uplinks then carry no more than the lowest rendition, so their skipped segments are stored late.

| Scenario | Verdict | Reach | Goodput | Ack p99, s | Missed from LTE sellers | From poor ones |
| --- | --- | --- | --- | --- | --- | --- |
| `phone-sellers` | 3 of 3 pass | 0.995 to 0.997 | 0.898 to 0.997 | 1.0 to 1.5 | 0 | 0 to 0.2% |
| `phone-sellers-cubic` | 3 of 3 pass | 0.960 to 0.979 | Not measured | 5.4 to 41 | 1.1 to 1.4% | 11 to 17% |

## Viewers per core

The cost is the server's user and kernel time, in µs per viewer-second. One million divided by it gives viewers per core,
which is an extrapolation: the cores are not saturated.

### Over HTTP/2, as browsers connect

```sh
sudo apt-get install nginx
make bench-browser
```

The server has one core and 1,000 viewers of 150 KB/s, with TLS 1.3. HLS players make the requests of hls.js in Chromium, and parts last 200 ms.
nginx serves static files and never blocks a request, which is its best case. Memory is the growth of the resident size. These runs had `ARGS='-cores 6'`, on a machine whose other cores were busy.

| Viewer | Vokalo | Viewers per core | KB each | nginx | Ratio |
| --- | --- | --- | --- | --- | --- |
| Native, parts | 170 (161–178) | 5,900 | 20 | | |
| The same over HTTP/1.1 | 169 (160–178) | 5,900 | 17 | | |
| HLS | 177 (167–182) | 5,700 | 30 | 243 (241–252) | **1.4** (1.37–1.45) |
| Low-Latency HLS | 341 (329–385) | 2,900 | 33 | 542 (477–554) | **1.45** (1.41–1.63) |

Each ratio is the median of the runs' own ratios. With both servers running at the same time, so that they meet the same neighbours, the ratios were 1.37 to 1.41 and 1.64 to 1.70.
**The goal of twice nginx is not met.** For HLS, TLS records take 42% of the time and the kernel 35%, and nginx pays about as much for both;
see [the journal](viewer-cost.md). An HLS player on HTTP/1.1 with TLS holds three connections, which take 60 KB.

### Over HTTP/1.1

```sh
make bench-edge                                  # 150 KB, plain and TLS
make bench-edge ARGS='-static'
make bench-edge ARGS='-size 50000'
make bench-edge ARGS='-size 320000 -viewers 1500'
make bench-edge ARGS='-mtu 1500'
make bench-edge ARGS='-streams 1000 -cores 16'
make bench-hls
```

The relay is the shipped binary, with admission, pacing, tickets and metrics, fed through a publisher, a gateway, an origin
and a parent. It and nginx each get two cores and 3,000 viewers, who verify every byte. nginx serves a playlist and a segment
to each player every second from its proxy cache, in its cheapest arrangement: `sendfile` from huge pages, no log, and all
players of a stream polling together. Both use Reno with `tcp_slow_start_after_idle=0`; TLS is 1.3 with AES-128-GCM.

| Segments | Vokalo | nginx | Ratio | Vokalo, TLS | nginx, TLS | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| **150 KB** | 35 (34–38) | 69 (67–72) | **2.0** | 116 (109–123) | 233 (213–238) | **2.0** |
| 150 KB, Vokalo serving HLS too | 64 (61–70) | 61 (61–65) | **1.0** | 157 (149–157) | 252 (248–255) | 1.6 |
| 150 KB, nginx serving static files (six runs) | 32 (29–33) | 59 (54–66) | 1.8 | | | |
| 150 KB, MTU 1,500 | 35 (34–35) | 95 (94–99) | 2.7 | | | |
| 50 KB | 18 (17–19) | 55 (53–61) | 3.2 | 45 (43–45) | 109 (101–109) | 2.4 |
| 320 KB | 56 (50–59) | 88 (88–93) | 1.6 | 197 (195–214) | 358 (326–360) | 1.8 |
| 150 KB, 1,000 streams with Zipf audiences | 108 (107–117) | 168 (160–178) | 1.6 | | | |

The first two rows were measured side by side, on separate cores of one machine. The other rows are from the second release, whose
cost in the first row was the same within the range. With static files nginx fetches nothing, so
it is an origin and not an edge. The Zipf mix has three viewers per stream, so receiving and decrypting the streams weighs
more than sending them.

### Roofline

These were measured separately, with minimal prototypes and other servers that are not in this repository: 150 KB, 4,000
viewers, a shared machine of the same type, Linux 7.3. On that machine the relay costs 40 to 46 µs.

| Server | µs per viewer-second |
| --- | --- |
| A bare `write` loop with no pacing, admission or upstream | 48 (43–51) |
| The same with io_uring, or with `sendfile` from huge pages | 49 (45–53), 51 (47–53) |
| The same loop with `crypto/tls`, records coalesced | 148 (135–149) |
| nginx, players polling at evenly spread times | 146 (142–148) |
| Traffic Server 9.2.9, and Varnish 7.1.1, likewise | 159 (155–163), 247 (243–257) |
| SRS 8.0.99, HTTP-FLV | 197 (185–232) |

The floor is the kernel's TCP stack. In the relay's profile 90% is system calls and 75% is `tcp_sendmsg`. 48% is loopback's
receive path, which the kernel charges to the sender. No byte is copied for a plain viewer of a popular stream.

Linux-only paths (`splice`, deferred accept, `timerfd`) fall back to portable ones on macOS, where nothing was measured.

## Joins and refusals

`make bench-browser` also measures a connection that ends after its handshake, with X25519MLKEM768, and a join over HTTP/2 up to its first media.

| Certificate | Handshake, µs | Join, µs | Ratio |
| --- | --- | --- | --- |
| ECDSA P-256 | 555 (462–607) | 597 (585–786) | 1.1 to 1.3 |
| RSA-2048, with libcrypto | 1,276 (1,253–1,309) | 1,460 (1,404–1,489) | 1.1 |

`make bench-edge ARGS='-mode joins'`: a relay on one core, no TLS, 64 concurrent requests.

| Storm | µs each | Per core and second | Observed per second |
| --- | --- | --- | --- |
| 15,000 joins, of which 14,100 or more were admitted | 76 (65–81) | 13,200 | 11,700 |
| 40,000 refusals on a full link | 51 (44–55) | 19,700 | 17,700 |

On a full link the pacer spreads each segment over nearly a second, and refusals get only the unreserved rate.

`make bench-storm ARGS='-rates 7000'`: an HTTPS edge on one core with 1,500 viewers of 50 KB/s gets 7,000 joins a second for 12 s, each a full
RSA-2048 handshake. Halfway, a peer is killed, and its 300 viewers resume at that edge, also with full handshakes. Three runs of the second release, on a busy machine:

| Joins answered per second | Viewers that missed a segment | Worst delay from capture, own viewers | The peer's | Resident memory before, and at its peak |
| --- | --- | --- | --- | --- |
| 389 (363–462) | 0 of 1,800 | 1.34 s | 1.42 (1.39–1.53) s | 46 and 58 MB |

A relay whose CPU quota is one core or less when it starts uses one processor. Restart it after raising the quota.

## Delay

`make bench-edge ARGS='-mode delay'`, at 150 KB.

| Measurement | p50, ms | p99, ms |
| --- | --- | --- |
| End of capture to the last byte, 100 viewers on an unloaded path | 14 (13–15) | 17 (15–17) |
| Added for 500 viewers who request a cold stream within 50 ms (12 rounds) | 0.5 (0.5–0.7) | 1.9 (1.1–3.3) |

The cold stream's first segment arrives 2 to 5 ms after the first request. Requests that wait for nginx's cache lock take 500 ms.

## Parts

These figures are from virtual machines with 8 AMD EPYC cores. Delay runs from the capture of a part's first frame to its last byte at the viewer.

```sh
make bench-edge ARGS='-mode parts'               # add -part 100ms or -mtu 1500
```

| `wide-parts.yaml` on [several machines](../docs/guides/simulation.md): full links, 20 failovers, one run each | p50 | p99 | Worst | Missed segments of 73,000 |
| --- | --- | --- | --- | --- |
| 80 ms round trips and 1% loss each way between the edges and the viewers | 0.12 s | 0.74 s | 2.5 s | 0 |
| The same between all machines, so also from the parents to the edges | 0.29 s | 1.11 s | 4.0 s | 4 |

| µs per viewer-second at 150 KB/s | Plain | TLS | Plain, MTU 1,500 | TLS, MTU 1,500 |
| --- | --- | --- | --- | --- |
| Whole segments | 37 (37–38) | 116 (110–116) | 52 (48–52) | 115 (114–118) |
| 200 ms parts, the default | 75 (73–76) | 144 (137–145) | 110 (105–111) | 171 (167–177) |
| 100 ms parts | 101 (99–105) | 176 (163–179) | 172 (168–183) | 247 (239–258) |

## Overload

`make bench-edge ARGS='-mode overload'` offers a 500 Mbit/s link 130% of its rate: 517 viewers. A viewer is on time if every
segment of 15 s arrives within 3 s of its end.

| Server | Admitted | On time | Share of those offered | p99 delay, ms |
| --- | --- | --- | --- | --- |
| Vokalo | 372 | 372 | 72% | 931 (927–943) |
| nginx | 517 | 17 (11–24) | 3% | 4,776 (4,711–4,779) |

## Relay memory

`make bench-edge ARGS='-mode memory -duration 30m'`: 15,000 viewers of 4 KB segments. Each second 100 are replaced, and ten of
those stop reading instead of leaving. The figure is the growth of the resident size, without the kernel's socket buffers.

| Transport | KB per viewer after 3 minutes | After 15 | After 30 | Highest of ten samples |
| --- | --- | --- | --- | --- |
| Plain | 1.69 | 1.79 | 1.80 | 1.80 |

This is one run, on a shared machine whose other jobs starved it at times. Viewers then got marked gaps: 31,020 in 27
million segments. With TLS, 8,000 viewers took 16.2 KB each after 40 s.

## Sellers per core

```sh
sudo apt-get install ffmpeg nginx libnginx-mod-rtmp
micromamba create -p out/peers -c conda-forge 'ffmpeg>=8' mediamtx
make bench-ingest ARGS='-whip-ffmpeg out/peers/bin/ffmpeg -mediamtx out/peers/bin/mediamtx'
```

100 sellers send 2.6 Mbit/s each to a server that has one core of an 8-core machine. The relay packages, checksums and encrypts for both halls; nginx's RTMP module
pushes plaintext to two upstreams. Nobody watches.

| Server | µs per stream-second | Sellers per core | Ratio to nginx |
| --- | --- | --- | --- |
| nginx, RTMP | 1,886 (1,808–1,917) | 530 | |
| Vokalo, RTMP | 1,759 (1,697–1,859) | 570 | **1.07** |
| Vokalo, native protocol | 909 (805–915) | 1,100 | 2.1 |

**The goal for RTMP, twice nginx, is not met**; see [the profile](ingest-cpu.md). The native sellers share one process, while both RTMP cases run beside 100 of ffmpeg,
which favours the native row. The relay reads an RTMP socket every 20 ms at most, which adds up to that much delay.

By WHIP and SRT, 50 sellers send the same pictures, on 3 reserved cores of a busy machine and shortly before 0b53b999. MediaMTX 1.17.1 packages each stream as HLS, and forwards nothing.

| Server | µs per stream-second | Sellers per core | Ratio to MediaMTX | MB for each seller |
| --- | --- | --- | --- | --- |
| MediaMTX, WHIP | 10,234 (9,002–10,671) | 98 | | 13.0 |
| Vokalo, WHIP with Opus | 8,027 (7,883–8,300) | 125 | **1.27** | 3.8 |
| MediaMTX, SRT | 13,629 (13,333–14,587) | 73 | | 12.6 |
| Vokalo, SRT | 12,415 (12,356–12,937) | 81 | **1.10** | 4.3 |

**Twice MediaMTX is not met**; see [the profile](whip.md). Converting a WHIP seller's audio to AAC adds 25,000 µs and 16 MB, which leaves about 30 sellers per core.

## Origin

`make bench-origin` needs Linux, 20 GB of disk and 18 GB of memory. One hall takes 520 KB segments from 16 simulated gateways
over loopback TLS, and every reported digest is checked.

| Measurement | Result |
| --- | --- |
| Raw `O_DIRECT` append with `fdatasync`, best batch size, huge pages, best round of a run, or its probe if all were slow | 3,474 (2,455–4,547) MB/s |
| Acknowledged ingest, run alternately with it | 2,716 (2,173–3,140) MB/s |
| Their ratio | **0.78** (0.58–0.91); 0.63 to 0.72 in the three runs in which the disk's rate was steady |
| Acknowledgement p99 at 70% of that ingest | 64 ms in the median round; under 130 ms in 21 of 27 |
| The same while the peer backfills from this hall | 86 ms; under 130 ms in 19 of 27 |
| The same while refilling from a peer that shares the disk | 82 ms; under 130 ms in 24 of 27 |
| Restart to the first live delivery, 1 and 10 million segments | 116 (104–133) ms, and 117 (105–125) ms |
| Peak memory after that restart | 22 MB for both |

Ingest is from twelve runs on four machines, latency from nine of them, and the restarts from three runs of three. Those runs had a
[write queue](../docs/internals/storage.md#faults) of 512 MiB, its minimum. With two seconds of the ingress, the default, five runs on machines of 8 cores gave 0.52 to 0.65 of the disk,
and a p99 under 130 ms in 41 of 45 rounds and of 939 ms at worst.

**The goals, 0.8 of the disk and a p99 of 130 ms, are not met reliably.** At saturation the log writer spends 95% or more of its time in `pwrite` and `fdatasync`.
The slow rounds coincide with a virtual disk that falls to 430 to 800 MB/s for up to 15 s, or with [page faults](store.md#the-rounds-of-several-seconds) while the heap grows.
An origin drops what overflows its write queue, and leaves it to [repair](../docs/internals/storage.md#repair).

The restart uses a cold page cache and a nearly full log file without an index. Its history has 8-byte payloads, so it
has about 300 log files where 10 million full segments would have 20,000.

## Capture to screen

```sh
make bench-latency ARGS='-duration 10m -srs PATH -mediamtx PATH'     # the peers' binaries are optional
```

One ffmpeg encodes pictures that show their capture time (320x180, 30 frames/s, x264 `zerolatency`, AAC), and sends them over RTMP to every server.
Each player runs in its own headless Chromium 156, where every displayed frame's time is read from the picture; a monitor's own delay is not included.
The three runs lasted 2, 2.5 and 10 minutes, on 8 reserved cores of a busy machine. The peers are SRS 8.0.99 and MediaMTX 1.17.1, each a single process where Vokalo's path has four hops.

| Server and player | p50, s | p99, s | Stalls in all |
| --- | --- | --- | --- |
| Vokalo, `realtime` | 0.41 (0.39–0.46) | 0.41 (0.40–0.51) | 0 |
| Vokalo, `smooth` (three runs of 40 s on 4 cores) | 1.38 (1.37–1.40) | 1.39 (1.38–1.41) | 0 |
| The same, through a drain, a killed edge, a frozen edge and a lost hall | 1.38 (1.37–1.40) | | 0 |
| Vokalo, Low-Latency HLS with hls.js in the browser player (three runs of 40 s) | 0.63 (0.63–0.63) | 0.63 (0.63–0.63) | 0 |
| SRS, HTTP-FLV at `mw_latency 0`, with mpegts.js | 0.23 (0.22–1.52) | 0.24 (0.23–3.11) | 6 |
| MediaMTX, Low-Latency HLS with hls.js | 1.60 (1.06–1.62) | 1.62 (1.06–2.21) | 2 |

The peers' stalls are all from one run, and their cause was not established. SRS sends each frame by itself, so it is faster than 200 ms parts, and costs more:

```sh
make bench-edge ARGS='-mode parts -transport plain -cores 4 -viewers 500 -srs PATH'     # add -srs-interval 200ms, -part 100ms
```

| 500 viewers at 150 KB/s, plain HTTP | µs per viewer-second | Age of a part's oldest frame on arrival, p50, ms |
| --- | --- | --- |
| Vokalo, 200 ms parts | 151 (147–163) | 249 |
| SRS, `mw_latency 0` | 828 (802–833) | 72 |
| Vokalo, 200 ms parts | 138 (123–139) | 241 |
| SRS, `mw_latency 200` | 260 (214–267) | 223 |
| Vokalo, 100 ms parts | 188 (166–200) | 116 |
| SRS, `mw_latency 100` | 362 (335–369) | 124 |

Each pair of rows alternated in one run, on the busy machine, so these costs are above those under [Parts](#parts). SRS's stream has no audio, which favours it.
The benchmark prints the age less the part's length.
