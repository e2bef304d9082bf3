# CPU cost of the fixes

A comparison of the relay's hot paths at 547cd82 (before) and a083204 (after, 86 commits later).

## Method

An otherwise idle KVM guest on a shared host: 32 vCPUs of an AMD EPYC, 128 GiB, Linux 6.18, Go 1.26.8. Three runs of each commit, alternating, with no warm-up run.

```sh
make build && go build -o bin/ ./bench/edge ./bench/ingest
bin/edge -mode cpu -server vokalo -transport plain -runs 1 -duration 5s
bin/edge -mode cpu -hls -server vokalo -transport plain -runs 1 -duration 5s
bin/ingest -cases rtmp -runs 1 -duration 5s
```

`bin/edge` has 3,000 viewers of one 150,000 B/s stream, at MTU 65,536, with the relay on two cores. `bin/ingest` has 100 sellers, with the relay on one core. The figures per core are derived from CPU time at these loads.

## Results

| Per core | 547cd82 | Median | a083204 | Median | Change |
| --- | --- | --- | --- | --- | --- |
| Native viewers | 27,260; 26,014; 27,241 | 27,241 | 28,580; 25,938; 26,014 | 26,014 | -4.5% |
| HLS viewers | 15,452; 15,387; 14,305 | 15,387 | 16,498; 13,657; 13,262 | 13,657 | -11.2% |
| RTMP sellers | 578; 562; 563 | 563 | 574; 533; 532 | 533 | -5.3% |

All three medians are lower, and those of HLS and RTMP are below the range of 547cd82. The two commits' ranges overlap in every row, so three runs of 5 s neither establish nor exclude a regression.

Later, the medians of three runs were 27,075 native and 14,612 HLS viewers per core on f2734ff8, against 26,201 and 15,461 on 547cd82. The ranges overlap. TLS was not measured.

## The origin's peak ingest

`go run ./bench/origin -parts ingest` gave medians of 688, 993 and 792 MB/s with the fixes, against 1,234, 1,394 and 1,436 on 547cd82: 43% less, on a noisy disk. **The cause was not found.**
The suspects were the payload hash (bf6a7d9a) and the entry file (abe9d08e). Builds without each were compared, in MB/s of acknowledged ingest:

| Build | A: rounds | B: runs | B: median | B: raw append before each run |
| --- | --- | --- | --- | --- |
| 547cd82 | 1,060; 1,174; 1,201 | 1,237; 1,969; 1,389 | 1,389 | 730; 481; 1,537 |
| With the fixes | 1,329; 1,081; 1,186 | 1,021; 939; 696 | 939 | 1,673; 1,705; 461 |
| Without the payload hash | 1,073; 1,095; 1,222 | 1,576; 1,367; 495 | 1,367 | 460; 1,717; 501 |
| Without writes to the entry file | 1,040; 1,083; 1,083 | 503; 612; 1,031 | 612 | 448; 440; 1,773 |
| Without only its sync | | 847; 1,694; 654 | 847 | 1,023; 452; 495 |

A is one run of f2734ff8, which did not yet sync the entry file, on three cores of a busy guest whose disk appended 3,000 to 4,900 MB/s. There the CPU is the limit, the builds do not differ, and the hash takes 3.5% of the profile.
B is three runs of a98bdfd7, with one round of 8 s each, on an idle guest with 32 vCPUs. Its median is 32% lower than that of 547cd82, and the ranges do not overlap. But the disk's own rate varied fourfold, and so did the
results of one build threefold. Removing the entry file did not help, and the runs without the hash neither confirm nor exclude it. The cost of the sync is below this noise. A run on a steady disk, or on tmpfs with many cores, would decide.

For the origin, `bin/ingest` also prints the CPU time at a083204, in µs per stream-second: 3,015; 1,197; 1,053 (median 1,197) before, and 996; 1,060; 1,046 (median 1,046) after.

## Scenarios

The same kind of machine, three runs of each commit, alternating: `vokalo simulate scenarios/NAME.yaml --seed SEED --output out`.

| Scenario, seed | Figure | 547cd82 | Later | Its commit |
| --- | --- | --- | --- | --- |
| `browser-crowd`, 8454 | Verdict | pass; pass; void by a stall of 405 ms | pass; pass; pass | 08ea47ee |
| | Goodput | 0.887; 0.887; 0.902 | 0.885; 0.884; 0.893 | |
| | Host CPU, s | 2,409; 2,362; 2,386 | 2,356; 2,227; 2,523 | |
| `browser-crowd`, 8454 | Verdict | void; void; pass | void; void; pass | a9c03b82 |
| | Goodput of the passing run | 0.886 | 0.881, against a limit of 0.88 | |
| `browser-crowd`, 8454 | Verdict | void; pass; void | void; void; pass | 9a32bc14 |
| | Goodput | 0.805; 0.884; 0.884 | 0.894; 0.876; 0.892 | |
| `split-ownership`, 2703 | Verdict | pass; pass; pass | pass; pass; pass | d651aa79 |
| | Reach | 0.995; 0.996; 0.995 | 0.995; 0.996; 0.995 | |
| `https-sale`, 2710 | Verdict | void by a stall of 375 ms; pass; pass | pass; pass; pass | d20cf33b |
| | Goodput | 0.974; 0.967; 0.974 | 0.964; 0.974; 0.959 | |
| | Host CPU, s | 1,849; 1,781; 1,817 | 1,872; 1,809; 1,773 | |
| `starved`, 7341 | Verdict | pass; pass; pass | pass; pass; pass | fcc2e524 |
| | Join answer p99, s | 2.28; 2.50; 1.70 | 1.05; 0.85; 0.80 | |
| | Unanswered joins | 3,670; 4,385; 3,807 | 1,268; 1,080; 1,044 | |

A run is void if the load generator stalls for over 250 ms. In the void runs beside 9a32bc14 the guest waited 101 to 635 s for its host's CPUs, and three of them had missed segments.

547cd82 passed `starved` here, although it had failed that seed on 28 cores. The later count of unanswered joins omits SYNs that the kernel ignored.

`flash-sale` (seed 101), `split-ownership` (2703) and `site-uplink` (300) then ran side by side on 16, 8 and 8 cores of one guest. That was a mistake: in five of the six rounds
the guest waited 550 to 1,350 s for its host's CPUs, and most runs were void. In the last round it waited 3 s.

| Scenario | 547cd82 | f2734ff8 |
| --- | --- | --- |
| `flash-sale` | void; void; void | void; void; **fail**: 3,387 cloud node-seconds against a limit of 3,260, with no violation, goodput 0.953 and reach 0.964 |
| `split-ownership` | void; void; pass | void; **fail**: 2,858 missed segments after an edge's partition; pass |
| `site-uplink` | void; void; **fail**: 7 missed segments | void; **fail**: 13 missed segments; pass |

`vokalo plan` predicts 3,191 node-seconds for `flash-sale` with 547cd82 and with the fixes.

## Waits for higher bitrates

db7ed079 added two waits to [the promises](../docs/promises.md#higher-bitrates-on-a-stream-with-viewers). A model that had not written it read the code and its tests, and measured nothing.
Both are costs of [a fix](bugs/higher-bitrate-reconnect-queues-viewers.md): 547cd82 accepted such a broadcaster at once, and queued admitted viewers, although the earlier one was still there or about to resume.

| Wait | Who waits | Bound |
| --- | --- | --- |
| Until the stream has been interrupted for 4 s | A reconnect whose viewers would not fit. Its viewers have no video meanwhile, unless the earlier broadcaster resumes | A refusal does not restart the 4 s. The hint is 2 s, so the acceptance can come about 6 s after the interruption |
| Until every relay has reported to a new leader | Any rise of a rendition's bitrate, also one that fits, and so a stock encoder's reopening, whose stream then pauses as it does while the directory is down | 5 s from the election, and a hint. It is that long only if some relay does not report |

A reconnect at the same bitrates waits for neither.
