# Two feeds for a large audience

**Problem.** An edge leaves a parent after 550 to 650 ms of silence. A full edge needs a second for each segment and has no spare rate to catch up, so
parents that stall again and again make its viewers miss segments. [The first design](request-coalescing.md) had rejected a second feed, on one pause of one parent.

| Choice | Options | Taken |
| --- | --- | --- |
| Who decides | The directory's hot streams, or each edge by its own audience | The edge. The cost is one ladder for each edge, so it must be weighed against that edge's viewers, and it needs no directory |
| Threshold | 64, 100 or 500 viewers | 100, where a ladder of 4.16 Mbit/s is 2.7% of what they get. At 500 the cost is 0.5%, but the edges of `slow-machines` hold only about 250 |
| A feed that is late | Close it, or keep it | Keep it unless another holder can replace it. A parent that has just recovered is not trusted with a new subscription, and the other one may stall next |
| When it yields | Whenever the edge is congested, or on a standing queue | The latter. Two parents that stall make an edge congested, which is when the feed is needed |

These thresholds were reasoned, not swept.

## Measured

One run each, before the health score and the site's budget.

| Scenario | One feed | Two feeds |
| --- | --- | --- |
| `slow-machines`, real processes: missed segments | 2,482 | 797 |
| The same: slowest delivery, and most origin reads of a segment | 4.46 s, 21 | 3.91 s, 13 |
| `slow-machines`, deterministic: reach | 0.978 | 0.985 |
| `hall-loss`, deterministic: reach while hall b is cut off, and wait p99 | 0.993, 3.8 s | 0.996, 1.4 s |
| `site-uplink`, deterministic: site bits, and reach in the shortage | 0.239, 0.991 | 0.244, 0.988 |

In the router's tests, a parent that is killed, paused or cut off from the halls adds no delay with two feeds, and up to 650 ms with one.

An edge with fewer than 100 viewers of the sale has one feed. That is so for most edges of `many-edges-quarter` until the peak.
