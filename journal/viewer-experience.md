# Reports from players

**Problem.** Operators saw what relays sent, and not what viewers got. The leader is the bottleneck at 1,600 relays, and the HLS request path is tuned to microseconds, so neither may pay for this.

## The way to the operator

| Option | Verdict |
| --- | --- |
| In the heartbeats | 1,600 summaries of 30 kB would reach the leader every few seconds |
| A query asks every relay | 1,600 requests for each refresh of a dashboard, which waits for the slowest relay |
| Each relay exports its own percentiles | Percentiles cannot be merged, and a label for each stream is unbounded |
| **Each relay sends histograms to the replicas that do not lead** | The leader only forwards queries. The data is soft state, so a new follower is complete within a minute |

Logarithmic buckets merge exactly, and give percentiles to 3%. Summaries are kept as they arrived and merged on a query, since queries are rare.
With 1,600 relays of 6,250 viewers each (`BenchmarkTable`), the whole cluster takes 185 ms, which is cached for 2 s, and one stream 18 ms. With 12 relays they take 1.7 and 0.1 ms.

## At the relay

| Request | Added time |
| --- | --- |
| HLS without CMCD | 26 ns |
| With CMCD in the header; in the query | 0.49 µs; 1.06 µs |
| A report | 1.24 µs |

A report has its values in the query and no body, so it needs no JSON parser and no preflight request.

## What CMCD does not say

Version 1 has no time to the first frame. It could be estimated from the last request with `su`, but that is when the buffer filled, which depends on the player's settings.
A wrong figure would mix with the true ones, so only `msd` of version 2 counts. For the same reason `bs` counts stalls, and gives no stalled time.
