# Request coalescing

**Problem.** 500 edges want the same fresh segment within 50 ms. At 225 kB that is 18 Gbit/s from the origins for one rendition.

## What the prior art does

| System | Mechanism | Trap |
| --- | --- | --- |
| nginx | A cache lock; waiters poll every 500 ms | Half a segment of delay per tier (p99 502 ms in the roofline measurements) |
| Varnish | A waiting list, released in waves | One uncacheable answer turns coalescing off for that key |
| Traffic Server | Read-while-writer | Requests before the response headers leak upstream |
| Go `singleflight` | One call per key | No context of its own, no cache, so a fast failure is not coalesced |
| Facebook Live | Forward the first miss, hold the rest, at two tiers | |
| Netflix Live Origin | Park the request for the next segment; only designated nodes may fill | |
| SRS, MediaMTX | One pull per stream per edge | No middle tier, so origin load grows with the edges |

## Options

1. **Pull per segment, with a single flight per key.** Every second, every edge misses again, and each flight needs a deadline, a
   negative entry and a hedge. Rejected on paper: it coalesces a storm that need not exist.
2. **Push over one subscription per stream.** Only the first request for a stream is a miss. Chosen.

## What was taken

- Two tiers, and only lease holders fill from the origins (Facebook, Netflix).
- Waiters are woken by event. A join that finds no stream subscribes to `live.Stream` under one mutex, so looking up and joining cannot race.
- The upstream subscription belongs to the relay, not to the first viewer: it has no viewer's context or token, and lingers 3 s. The
  linger is also the negative cache for unknown names; [unknown-names](unknown-names.md) has its limits.
- All edges agree on one parent for an ordinary stream, so the second slot costs nothing until a failover. A hot stream spreads over all its slots.

## Measured

`miss-storm.yaml`, 500 edge processes, one run: at most 4 origin reads per segment (limit 8; this is the sum of both halls' maxima, and
occurs when the parent is killed), first segment p99 50 ms, join answer p99 72 ms.

## Departures from the starting design

- **Parents do not order.** The design had every relay wait for holes. Two waits in series would double the delay, and a parent cannot
  know how far back a resuming viewer needs. Origins and parents forward in arrival order, and only the viewer's cursor decides.
- **No dual subscription for hot streams.** Failover by heartbeat costs about 0.65 s of a 1.8 s budget. `split-ownership.yaml` pauses and
  partitions the busiest parent with no miss, so the doubled central traffic would buy nothing there.
- **Data from both halls, not data from one and watermarks from the other.** The second halves origin egress, but makes a hall's failure
  cost a detection time. It was not built: origin egress is under a third used in every scenario.
- **A hole waits 800 ms, not 3 s.** Waiting 3 s would make the segments behind the hole late as well.

## A segment 12 s late

One early run delivered one segment 12 s late, with a gap record, 43 s after its only fault. The records were not kept, so the cause
is inferred. A window keeps its newest entry for ever, as a cursor, and replayed it to every new request. Two paths led there:

| Path | Fix | Test |
| --- | --- | --- |
| A copy in flight when a relay cancelled its rendition | Not cached; this was added after that run | `TestCopyOfCancelledRenditionIsNotCached` |
| A hall that no longer receives a stream which the other hall has | An entry that arrived over 4 s ago is not replayed | `TestExpiredNewestSegmentIsNotReplayed` |

The test is on the arrival and not on the capture, so that a tree that is over 4 s late still delivers video.
