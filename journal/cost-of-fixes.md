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

## Not measured

The origin's capacity (`bench/origin`) and TLS. The only figure for the origin is the CPU time that `bin/ingest` also prints, in µs per stream-second: 3,015; 1,197; 1,053 (median 1,197) before, and 996; 1,060; 1,046 (median 1,046) after.

## Scenarios

The same kind of machine, three runs of each commit, alternating: `vokalo simulate scenarios/NAME.yaml --seed SEED --output out`.

| Scenario, seed | Figure | 547cd82 | Later | Its commit |
| --- | --- | --- | --- | --- |
| `browser-crowd`, 8454 | Verdict | pass; pass; void by a stall of 405 ms | pass; pass; pass | 08ea47ee |
| | Goodput | 0.887; 0.887; 0.902 | 0.885; 0.884; 0.893 | |
| | Host CPU, s | 2,409; 2,362; 2,386 | 2,356; 2,227; 2,523 | |
| `starved`, 7341 | Verdict | pass; pass; pass | pass; pass; pass | fcc2e524 |
| | Join answer p99, s | 2.28; 2.50; 1.70 | 1.05; 0.85; 0.80 | |
| | Unanswered joins | 3,670; 4,385; 3,807 | 1,268; 1,080; 1,044 | |

547cd82 passed `starved` here, although it had failed that seed on 28 cores. The later count of unanswered joins omits SYNs that the kernel ignored.
