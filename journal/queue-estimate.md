# The queue's estimated wait

In a queue that moved steadily, the estimate counted down from 60 s, jumped, and counted up. The position was used only when it gave less than that countdown, and the result was at least a third of the time waited.
The metric `accurate_estimate_share` now judges every estimate of a viewer that is later admitted: it must be within 25% or 5 s of the time that remained.

The estimate is now the position divided by the relay's rate of service. Each change was measured in the deterministic simulator, one run each, with queues that only departures serve.

| Change | 3 edges of 950 viewers, waits of 60 s | 5 of 180, 45 s | 5 of 350 that start low, 95 s | 5 of 11, 50 s |
| --- | --- | --- | --- | --- |
| Before (bfa1cbfe) | 0.50 | 0.34 | 0.14 | 0.15 |
| The position whenever the queue has stood 20 s; those ahead also leave; buckets of the waits half as wide | 0.52 | 0.45 | 0.34 | 0.10 |
| The rate over 30 s instead of 10, counted only while a queue stands | 0.53 | 0.49 | 0.33 | 0.13 |
| No retry hint added | 0.61 | 0.52 | 0.35 | 0.15 |

On the large relays, 0.87 to 0.89 of the estimates from 60 to 120 s after the queue formed are accurate, against 0.58 to 0.71. Those with under 10 s to go, from 40 s on, rose from 0.00 to 0.80.
`flash-sale-small`, where boots serve the queue, stayed at 0.62 after the second change, with the same goodput and reach.

The goal of 0.9 is not met. Three things stand in the way:

- A relay's departures are random. With 11 viewers on a relay, the next one's time cannot be known within 25%.
- In a queue's first 40 s the rate of departures still rises, since the sessions are young.
- The hints announce only the next boot, and not how many of the queue it serves. In `cold-burst` the median estimate was 0.7 of the wait.

| Tried on recorded waits, not built | Result |
| --- | --- |
| The age of the tickets that are being served, less the time waited | 0.47, against 0.49 then. It is far too low while a queue grows |
| The whole cluster's rate of service | 0.56 to 0.66 before the last two changes. It needs a field in the reports and the hints |

A wrong guess: the first runs showed tickets of 60 and 120 s admitted together, which looked like a broken order. Their `byte_divisor` of 100 had made the retry hints 15 s long.
