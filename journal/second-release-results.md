# The second release's scenario results

```sh
vokalo simulate scenarios/NAME.yaml --seed SEED --output out/NAME
```

Each row is one run of commit `78b1e67` on default settings, and every such run is listed; `many-edges` is from `abaf72e`. The machines were virtual, with AMD EPYC cores, and lose
CPU time to other tenants. On [several](../docs/guides/simulation.md#several-hosts), one to seven held the directory, origins, central relays and broadcasters, and packets between them were batched for 5 or 10 ms.
A pass means no violation, and every limit of the file met. Void means that the load generator stalled for over 250 ms. [Scenarios](../docs/reference/scenarios.md) defines the figures.

| Scenario | Seed | Machines × cores | Verdict | Goodput | Reach | Join answer p99, s | Delivery p99, s | Ack p99, s | Peak viewers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `https-sale` | 200 | 1 × 32 | pass | 0.967 | 0.939 | 0.23 | 0.955 | 0.192 | 37,732 |
| `https-sale` | 200 | 7 × 8 | **fail**: join answer | 0.957 | 0.940 | 6.36 | 0.958 | 0.197 | 37,619 |
| `https-sale` | 200 | 7 × 8 | pass | 0.955 | 0.939 | 1.08 | 0.948 | 0.184 | 37,724 |
| `https-sale` | 1201 | 7 × 8 | pass | 0.950 | 0.934 | 0.461 | 0.996 | 0.18 | 37,278 |
| `https-sale` | 1202 | 7 × 8 | **void**: join answer | 0.963 | 0.936 | 4.36 | 0.985 | 0.174 | 37,400 |
| `https-sale` | 1203 | 7 × 8 | pass | 0.949 | 0.936 | 0.298 | 0.968 | 0.173 | 37,380 |
| `https-sale` | 1204 | 7 × 8 | **void**: join answer | 0.958 | 0.937 | 4.41 | 0.994 | 0.174 | 37,794 |
| `real-crowd` | 201 | 1 × 32 | **void**: join answer | 0.937 | 0.919 | 4.39 | 0.816 | 0.158 | 37,870 |
| `real-crowd` | 201 | 7 × 8 | **void**: join answer | 0.932 | 0.918 | 8.35 | 0.804 | 0.131 | 37,862 |
| `real-crowd` | 1201 | 7 × 8 | **fail**: 92 `missed_segment`, join answer | 0.925 | 0.916 | 1.8 | 0.944 | 0.136 | 37,681 |
| `starved` | 202 | 5 × 8 | pass | 0.897, 0.888 | | 1.57 | 4.87 | 0.209 | 24,442 |
| `starved` | 1201 | 5 × 8 | pass | 0.895, 0.890 | | 1.6 | 4.86 | 0.208 | 24,628 |
| `starved` | 1202 | 5 × 8 | pass | 0.893, 0.885 | | 1.63 | 4.86 | 0.184 | 24,336 |
| `repeated-failures` | 203 | 1 × 8 | pass | 1.007 | | 0.159 | 1.05 | 0.229 | 6,499 |
| `repeated-failures` | 1201 | 1 × 8 | pass | 1.006 | | 0.15 | 1.05 | 0.209 | 6,479 |
| `repeated-failures` | 1202 | 1 × 8 | pass | 1.006 | | 0.159 | 1.05 | 0.221 | 6,530 |
| `auction` | 204 | 1 × 8 | pass | 0.990 | | 0.26 | 0.275 | 0.131 | 4,058 |
| `auction` | 1201 | 1 × 8 | pass | 1.000 | | 0.182 | 0.126 | 0.129 | 4,066 |
| `auction` | 1202 | 1 × 8 | pass | 0.986 | | 0.257 | 0.354 | 0.12 | 4,054 |
| `flash-sale` | 1203 | 8 × 8 | pass | 0.985, 0.997 | 0.971 | 0.171 | 1.12 | 0.219 | 112,108 |
| `announced-sale` | 1203 | 8 × 8 | pass | 1.010 | 0.993 | 0.148 | 1.14 | 0.235 | 112,664 |
| `cold-burst` | 1203 | 1 × 8 | **void** | 0.901, 0.885 | | 0.24 | 1.01 | 0.255 | 6,245 |
| `cold-burst` | 1204 | 1 × 8 | pass | 0.960, 0.893 | | 0.18 | 0.996 | 0.216 | 6,297 |
| `seller-surge` | 1203 | 1 × 32 | pass | | 0.995 | 0.202 | 0.796 | 0.229 | 16,840 |
| `seller-surge` | 1203 | 3 × 8 | **fail**: 1 `drain_incomplete`, 1,005,529 `missed_segment`, 325 `session_dropped`, reach, ack p99, acked share | | 0.597 | 1.14 | 7.89 | 58.7 | 15,298 |
| `seller-rush` | 1203 | 3 × 8 | pass | 0.954 | 0.995 | 0.194 | 0.844 | 0.335 | 17,631 |
| `origin-overload` | 1203 | 1 × 8 | pass | | 0.995 | 0.185 | 0.832 | 0.185 | 17,477 |
| `split-ownership` | 1203 | 3 × 8 | pass | | 0.992 | 0.249 | 1.16 | 0.262 | 33,050 |
| `lost-disks` | 1203 | 2 × 8 | pass | | 0.987 | 0.205 | 1.29 | 0.155 | 11,690 |
| `miss-storm` | 1203 | 5 × 8 | pass | | 1.011 | 0.065 | 1.01 | 0.075 | 2,000 |
| `many-edges` | 1102 | 29 × 8 | pass | 0.983, 0.996 | 0.962 | 0.219 | 1.16 | 0.477 | 276,083 |

Goodput has one value for each window of the file. It is measured against a reference scaler's capacity, and so can exceed 1.
[Performance](earlier-measurements.md#parts) has the delay of parts, and [the journal](first-release-results.md) the first release's runs and its comparison with the first version.

## Random faults

Seeds 0 to 9,999 of the [deterministic simulation](../docs/internals/deterministic-simulation.md) pass. The [audit](../test/audit/README.md)'s runs are in [its journal entry](audit.md).

## Known faults

| Fault | Evidence |
| --- | --- |
| `real-crowd` misses its limit of 1.5 s on the answer to a join, and `https-sale` does on slower processors | The three edges of one region each need 260 RSA-2048 handshakes a second, which take 55% of a saturated core; see [the profile](crowd-on-one-core.md) |
| Viewers of a cloud relay that has just started can be late | 92 misses in one run of `real-crowd` on seven machines. The cause is unknown |
| HLS players on a relay whose link slows are not always moved | 180 misses and one dropped session in one run of two; see [admission](../docs/internals/admission.md) |
| After some cuts of a relay's rate, capacity takes up to 34 s to return | See [admission](../docs/internals/admission.md) |
| A broadcaster that reconnects with bitrates that do not fit can cost other streams' viewers on a central relay 2 or 3 segments | One audit run of five; see [the journal](audit.md) |
| Thousands of sellers overload some layouts of 8-core machines, and admitted viewers then miss segments | `seller-surge` on three machines, above; on one, it [passes four runs of nine](ingest-cpu.md). `origin-overload` failed once on four. The cause on several machines is unknown |
