# What each admission mechanism gains

**Problem.** For 40 to 90 s after a sale opens no machine arrives, so the owned links must be filled with as many shoppers as they
carry, with no miss. The mechanisms were designed together and all exist in the `baseline` commit, so each was measured by removing it.

**Method.** `flash-sale-small.yaml` and `announced-sale-small.yaml` (a quarter of the clients and links), seeds 501 and 502, each run on
its own 8-core virtual machine, with `--node-binary` set to a build of about `2330d5a` with one constant or condition changed. Cells
give both seeds. Runs had no violation unless the table says so.

## One mechanism removed

| Build | Goodput | Reach | Wait p99, s | Cloud node-s | Also |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 0.987, 0.986 | 0.965, 0.967 | 32.2, 32.2 | 3,054, 2,991 | |
| Default | 0.989, 0.982 | 0.965, 0.967 | 32.5, 31.8 | 3,067, 3,013 | fairness 0.98 |
| Admit as requested, never low | 1.015, 1.007 | **0.854, 0.848** | 53, 57 | 3,089, 3,049 | |
| No spill to other relays | 0.937, 0.914 | 0.920, 0.908 | 71, 68 | | **fairness 0.64, 0.65** |
| No rebalancing to new cloud relays | **0.824, 0.824** | 0.966, 0.967 | | | late window 0.730, 0.729 (default 0.997) |
| No gathering of cold streams | 0.981, 0.983 | 0.964, 0.967 | 32.7, 31.9 | 3,181, 3,092 | |
| No queue order | 0.988, 0.988 | 0.965, 0.968 | 33.3, 32.8 | | |

- **Admitting low** trades 0.025 of goodput for 0.11 of reach, and halves the wait. Goodput counts bits, and small segments carry more headers.
- **Rebalancing** is what turns booted capacity into quality. Without it the cloud relays stay half empty while the crowd stays low.
- **Gathering** gains only 3% of cloud cost here. I expected more, but with 30 edges a cold stream has few copies anyway. It is kept for
  fleets of hundreds, where that was not measured.
- **Queue order** gains about a second of wait p99, which is within the difference between seeds. Capacity arrives in steps that empty most
  of the queue at once. It is kept because it is what stops a client that ignores its hint from overtaking.
- The default is level with `baseline`. The later work went into faults, CPU and features, and this scenario was already at its ceiling.

## Reserve size

| Reserve, in multiples of the largest relay | Goodput | Reach | Wait p99, s | Cloud node-s | Missed segments | Dropped sessions |
| --- | --- | --- | --- | --- | --- | --- |
| About 0 | 1.002, 0.996 | 0.980, 0.983 | 20.0, 18.5 | 3,010, 2,835 | **9, 5** | **19, 12** |
| **1.25** | 0.989, 0.982 | 0.965, 0.967 | 32.5, 31.8 | 3,067, 3,013 | 0 | 0 |
| 3 | 0.968, 0.964 | 0.949, 0.952 | 35.0, 34.5 | 3,301, 3,299 | 0 | 0 |

The reserve costs 0.014 of goodput, and without it an edge that dies at the peak breaks promises 3 and 4. The factor 1.25 allows for
fallbacks that are dealt at random and so fill unevenly.

## Reactive, forecast and calendar scaling

| Scenario | Scaling | Goodput | Reach | Wait p99, s | Cloud node-s |
| --- | --- | --- | --- | --- | --- |
| Unannounced | Reactive | 0.960, 0.954 | 0.961, 0.964 | 35.3, 34.8 | 2,771, 2,645 |
| Unannounced | **Forecast** | 0.989, 0.982 | 0.965, 0.967 | 32.5, 31.8 | 3,067, 3,013 |
| Announced | Reactive | 0.780, 0.775 | 0.956, 0.965 | 34.5, 26.7 | 1,663, 1,608 |
| Announced | Forecast | 0.803, 0.804 | 0.960, 0.967 | 31.7, 26.4 | 2,026, 2,004 |
| Announced | **Forecast and calendar** | 1.034, 1.035 | 0.994, 0.994 | 0.2, 0.2 | 3,401, 3,238 |

The forecast gains 0.03 of goodput for 12 to 23% more cloud time: a 15 s ramp leaves it only a few seconds' head start on a boot of 40 s or more.
The calendar removes the queue, for about 65% more than the forecast alone. Goodput above 1 means that the cluster had more capacity
than the scenario's reference scaler.

## No admission control

`flash-sale.yaml` with `-tags vokalo_no_admission`, on 22 machines, had 921,415 missed segments. That run was void by a generator stall of 262 ms.

## The model

`vokalo plan scenarios/flash-sale.yaml` gave reach 0.979 and 2,920 cloud node-seconds. The `baseline` run measured 0.976 and 2,849.
