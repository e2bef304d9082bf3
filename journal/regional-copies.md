# One copy of a stream for each region

**Problem.** In `swipe-feed`, 4,500 viewers change among 300 shows every 3 s. On 0001eadc its reach was 0.24 (seed 505, six shared cores), and the
admitted count swung between 21 and 3,160. Three things caused that:

1. Three requests in 10 s made a stream hot at an edge. With 3 s sessions that is less than one viewer for each copy.
2. A rendition lingered for 3 s after its last viewer, which doubles the bytes of such a session.
3. All 300 sellers start together, so their segments end together. The site's link then has a queue for over half of each second at 70% use,
   and edges took that for a full link.

## Gathering or regional parents

| Design | Commit | Small streams | Medium ones |
| --- | --- | --- | --- |
| Gathering | kept | Viewers are redirected to one edge of the region | From 16 concurrent viewers at an edge, it pulls from the site |
| Mix | de7c585e | Gathered, below 2.5 viewers at an edge | Pulled from the edge of the region that the group's hash names |
| Regional parents | de7c585e, with `isSmall` false | Pulled from that edge | The same |

All three pull a stream with a second feed from the site. The regional parent follows from the view, without a lease from the directory, and nothing
balances its load. Leases could balance it, but would not lower the egress that decided the comparison.

The runs are of the deterministic simulator, one each, with no limit on the site's link, before the weights described below. `flash-sale` ends at 72 s,
`many-edges-quarter` at 100 s and `phone-crowd` at 70 s. Reach is that of the peak, so it shows what edge egress is left for viewers. Site bits include
the viewers of central relays. Each cell has gathering / mix / regional parents.

| Scenario | Site bits for each delivered bit | Reach | First picture p50, s | Slowest delivery, s | Links at each central relay | Links between edges |
| --- | --- | --- | --- | --- | --- | --- |
| `swipe-feed` | 0.38 / 0.49 / 0.58 | 0.84 / 0.79 / 0.66 | 0.06 / 0.11 / 0.30 | 2.2 / 2.0 / 3.1 | | |
| The same with 12 regions | 0.55 / 0.66 / 0.69 | 0.86 / 0.80 / 0.71 | 0.05 / 0.09 / 0.21 | 2.0 / 2.9 / 3.0 | | |
| The same with TLS, and round trips of 25 or 70 ms | 0.41 / 0.50 / 0.61 | 0.83 / 0.70 / 0.56 | 0.41 / 0.51 / 0.53 | 2.4 / 3.1 / 3.0 | | |
| `flash-sale`, 58 to 68 s | 0.084 / 0.085 / 0.092 | 0.919 / 0.900 / 0.840 | 0.03 / 0.03 / 0.03 | 2.6 / 1.5 / 1.5 | 65 / 64 / 65 | 0 / 612 / 609 |
| `many-edges-quarter`, 88 to 96 s | 0.152 / 0.137 / 0.147 | 0.909 / 0.888 / 0.804 | 0.04 / 0.05 / 0.06 | 2.0 / 3.2 / 3.5 | 533 / 492 / 575 | 0 / 36,797 / 40,891 |
| `miss-storm` | 0.337 / 0.082 / 0.082 | 0.978 / 0.976 / 0.976 | 0.003 / 0.046 / 0.046 | 1.04 / 1.14 / 1.14 | 408 / 408 / 408 | 0 / 49,500 / 49,500 |
| `phone-crowd`, 20 to 66 s | 0.118 / 0.106 / 0.099 | 0.991 / 0.990 / 0.990 | 0.236 / 0.226 / 0.222 | 8.1 / 8.7 / 9.2 | 16 / 16 / 16 | 0 / 42 / 42 |

The slowest delivery covers each file's failover. `flash-sale`'s 2.6 s was 1.5 s in a later run with the weights. `many-edges-quarter` missed 0 / 32 / 241
segments. `phone-crowd` missed 240 / 348 / 392, since its simulated clients did not step down yet.

**Gathering is kept.** A pulled copy of a small stream costs a peer as much egress as its viewer does. Edges that were 45% used filled up and spilled
their viewers to the central relays, so regional parents *raised* the site's bits in `swipe-feed`. At a sale's peak they cost 2 to 10 points of reach. They
win where viewers refuse redirects (`miss-storm`), and by 14 ms at the median first picture and 90 ms at its 95th percentile where edges have capacity (`phone-crowd`). A mix was the
expected winner; it lost on reach in every row. It also saved few links at the central relays, since a failover needs those too; see [links](links-on-demand.md).

The price of gathering is a redirect for nine of ten swipes, about three round trips each.

## Each step's gain

A queueing model of `swipe-feed` counted payload only. A perfect regional tree scores 0.28 in it, and 0.45 with 12 regions.

| Change, in the model | 3 regions | 12 regions |
| --- | --- | --- |
| No gathering, linger of 3 s | 1.26 | 1.08 |
| No gathering, no linger | 0.81 | 0.71 |
| Gathering below 8 concurrent viewers, linger of 3 s / 1 s / 0.5 s | 0.37 / 0.33 / 0.32 | 0.65 / 0.54 / 0.50 |
| The same, no linger | 0.308 | 0.469 |
| The same, but a full target spills at random | 0.324 | 0.469 |
| The same, hashing the stream and not its group | 0.301 | 0.466 |
| Gathering below 4 / 12 viewers | 0.334 / 0.306 | 0.506 / 0.459 |

A linger of 1 s would use most of the allowed 25%, so media does not linger outside the site at all, whatever the link's capacity. The group's hash stays
for the sake of the links.

| Change, in a simulator | Reach | Site bits |
| --- | --- | --- |
| Real processes, queueing newcomers at any congestion → never (22 s; the second run also had a lower threshold and no CPU limit) | 0.785 → 0.914 | |
| Deterministic, no site limit, unweighted hash → weighted by free capacity | 0.844 → 0.887 | 0.383 → 0.370 |

Reach in this file measures delay: a segment that arrives after its viewer has left does not count, so 30 ms cost one point. By the plain hash, edges sent
from 7 to 65 MB in one run, and the full ones needed most of a second for each burst. With the weights they sent from 24 to 57 MB.

## What failed

| Idea | Result |
| --- | --- |
| Redirect even when this edge carries the stream | 0.57 → 0.86 by the count of the time, which left out first segments. A full target then sent away the viewers of all its streams |
| Spread a large stream over several edges, or pass on the largest streams first | At most 0.006 in the model, with up to 8% more redirects |
| A steeper weight (fourth power, 5 s) | Streams moved too often: 0.34 in the model, against 0.31 |
| Pull parts over the site's link, to flatten its bursts | Reach 0.914 → 0.919 with 1.5% more site bits, and more writes at every parent |
| Order a link's backlog by viewers for each byte | Reach 0.863 → 0.865. The burst waits in the network, not in the process |
| Treat a stream that is dominant at its target as large | Every gathered stream is dominant there, so the overflow scattered |

Of the bytes on the site's link before the weights, 79% were one copy for each region, 12% further copies, 8% headers and control, and 2% a segment that an
edge had dropped and fetched again. Keeping the last segment for a second would save that 2%.

## Results

Real processes, on a shared 32-core machine. The limits are a reach of 0.90, and 0.38 site bits, or 0.6375 with 12 regions.

| File | Seed | Build | Cores | Reach | Site bits | Note |
| --- | --- | --- | --- | --- | --- | --- |
| `swipe-feed` | 505 | 0001eadc | 6 | 0.241 | | |
| | 505 | Shortly before d9d60ab6 | 16 | 0.882 | 0.376 | |
| | 506 | c77c4de8 | 14 | 0.878 | 0.358 | |
| | 507 | c77c4de8 | 14 | 0.889 | 0.362 | |
| | 505 | c77c4de8 | 16 | 0.763 | 0.531 | The cores were 72% busy, and edges queued newcomers |
| 12 regions, no site limit | 505, 506, 507 | c77c4de8 | 16 | 0.919, 0.960, 0.918 | 0.575, 0.531, 0.568 | Passed |
| | 505 | c77c4de8 | 14 | 0.897 | 0.758 | The cores were 65% busy, and edges queued newcomers |

Six further runs of the product, and four of the variants below, on another machine were void, with 19 to 40% of its CPU stolen. Shorter and earlier runs on 6 to 10 busy cores had a reach as low as 0.17.
Where that was traced, the edges' CPU limit had queued the newcomers.

**`swipe-feed` then missed its reach by 1 to 2 points.** Nobody was refused; segments were late. The burst of all sellers needs over half a second on the site's link, and
overflows its queue about 400 times in each second. Two changes were tried against that, in one valid run each:

| Change | Deterministic: reach, site bits | Real processes |
| --- | --- | --- |
| Read the links every 20 ms after any delivery | Not modelled | 0.880, 0.379 |
| Pull the higher renditions in parts from 6 / 3 / 1 viewers | 0.860, 0.354 → 0.880, 0.360 / 0.890, 0.373 / 0.897, 0.382 | 0.798, 0.540 from 6 viewers, together with the first row |

Neither was kept at first, and the CPU was blamed for the runs near 0.80. That was wrong for most of them.

## Passing `swipe-feed`

The deterministic simulator, which has no CPU limit, fell into the same state. The hold for a sudden loss counted all releases of 3 s, which with such sessions is an edge's whole load.
One queued viewer anywhere made every edge withhold that. The gathering targets then looked full, viewers scattered, and the queue sustained itself.

| Change | Deterministic: reach, site bits | Real processes, 12 shared cores, 30 s |
| --- | --- | --- |
| Before | 0.865, 0.352 | 0.794, 0.498 |
| The hold leaves out the turnover | The same | 0.888, 0.365 |
| Prefetch from 10 / 6 viewers | 0.880, 0.358 / 0.887, 0.365 | 0.918, 0.373 from 6 |
| Prefetch from 5 / 3 viewers, on any link | 0.889, 0.369 / 0.895, 0.374 | |
| From 5, and gather by the rendition, not by a lingering status | 0.889, 0.357 | |
| Edges serve the lower renditions first; not kept | At most 0.004 more reach | |
| Weights smoothed over 30 s, not 10; not kept | 0.011 less reach, 0.008 fewer bits | |

Pacing each parent to its share was not built. It needs the link's rate, which the estimate put at 3,000 of a true 4,500 Mbit/s here, and it removes the bursts that the estimate needs.
A prefetch gives the same order without a rate: the popular copies are at the edges first.

| Whole runs on real processes | Seed | Reach | Site bits | Verdict |
| --- | --- | --- | --- | --- |
| efa1db13, 16 cores of an idle machine | 505, 507 | 0.908, 0.905 | 0.371, 0.370 | Passed |
| After cb4bad0b, 16 shared cores | 506 | 0.904 | 0.364 | Passed |
| 12 regions and no site limit, the same | 505 | 0.913 | 0.566 | Passed |
| After b0d08db7, 10 shared cores | 506 | 0.827 | 0.401 | Failed, with queued viewers |
| 12 regions, the same with 20% idle | 505 | 0.459 | 0.719 | Failed |
| Prefetch from 8, 12 shared cores | 505 | 0.901 | 0.365 | Passed |
| The same, before gathering by the rendition | 505, 506, 507 | 0.901, 0.856, 0.907 | 0.381, 0.449, 0.369 | Failed, failed, passed; the first two queued viewers |
| efa1db13, 12 cores with 21% stolen | 506 | 0.485 | 0.653 | Failed |
| 12 regions, the same with 9% stolen and 10% idle | 505 | 0.502 | 0.798 | Failed |

The run needs about 5 cores on average, and more in each second's burst. A host that is 80% busy still queues newcomers.
