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

## The whole cluster's queue

[The order](queue-order.md) gave every relay the cluster's histogram of waits. The estimate now takes its position from that, its rate from the cluster's departures, and every boot that the queue needs instead of the next one.
The simulator, one run each:

| Change | 6 edges of 430 viewers, waits of 60 s | 12 of 110, 10 s | `flash-sale-small` | `cold-burst` |
| --- | --- | --- | --- | --- |
| Before (583816fa) | 0.62 | 0.37 | 0.56 | 0.39 |
| The cluster's position, departures and boots | 0.69 | 0.87 | 0.71 | 0.58 |
| A tighter order, and no pieces of free capacity smaller than a viewer | 0.72 | 0.96 | | 0.59 |
| Departures averaged over 80 instead of 200 (not kept) | 0.75 | 0.97 | | 0.59 |
| A rise of the departures is continued | 0.81 | 0.98 | | 0.58 |

In the first column, 0.94 to 0.98 of the estimates are accurate in every 20 s from a minute after the surge, against 0.75 to 0.82. In `scenarios/steady-queue.yaml` the share went from 0.60 to between 0.88 and 0.91 on three seeds,
counting the queue's start. With real processes it was 0.88, in one run. So the goal holds once a queue moves steadily, and not before:

- A crowd's rate of departures rises fourfold in its first minute. A prior for that would be the scenarios' own distribution of sessions, so none was built in.
- In `cold-burst` the boots take 41 to 90 s, and the first ones come before any has been measured.
- In `flash-sale-small` an edge is killed after the first estimates, and the departures then refill the reserve. The 20 s before the queue's end have 0.85 to 0.91.

A mistake that a unit test found: a client that waits for a parent or an origin was told one second for ever, since the relays had capacity. Only a ticket that any relay could serve has a position.
