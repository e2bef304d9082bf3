# Judging paths, slow machines and large losses

## Rules that left a choice

| Question | Options | Choice |
| --- | --- | --- |
| Which fall is a resume under `may_lower`? | Any fall in the window; one that follows an accept | Within two segments of an accept, and not below its rendition. The first may finish a segment in the old rendition. Any fall would let a relay lower running sessions unnoticed |
| Does a repeated fault touch viewers between its firings? | Only during one; throughout the series | Throughout, for `may_lower` only. A relay that has learned that it is slow passes viewers on while it is healthy |
| Which class pays for a miss? | The viewer's first; the best assignment | The best, by a minimum cut. A greedy order reports violations that the allowances cover. A test compares it with an exhaustive search |
| What does `excused_share` count? | Excused misses; all time in a window | All time of the stalled worker's viewers, which voids a run sooner. For a stalled broadcaster only the misses, since the records have no audience by stream and second |
| Which payload divides `site_bits_ratio`? | That of `reach`; all that arrived on time | All. The first version left out the segment that a viewer gets on joining, a quarter of the payload of a 3 s session |
| Where does a simulated viewer step down? | In the Go client; in a port of the browser's rule | A port, since the Go client has no such rule. A test compares its constants with the JavaScript |

A review by someone else found that a repeated fault passed when its firings were skipped or missing; that is fixed. It also showed that a viewer whose drop is
excused may return at a lower rendition. That stays: after any drop, the next accept is a new admission.

Stepping down took `phone-crowd`, at a quarter of its crowd for 55 s, from 683 misses and 8 dropped sessions to 384 and none. That is one run each, the
second of them void by late packets, on nodes that were a few commits apart.

## First results

Nodes of 0001eadc, each file's own seed, one run each.

| Scenario | Verdict | Missed segments | Dropped sessions | Reach (limit) | Also |
| --- | --- | --- | --- | --- | --- |
| `push-surge` | Void: a stall of 0.40 s, after the first miss | 94,808 | 15 | 0.581, 0.465 (0.95, 0.93) | Join p99 2.65 s |
| `region-loss` | Failed | 203,669 | 4,398 | 0.708, 0.640, 0.774, 0.799 (0.88, 0.98, 0.88, 0.98) | 21 forced downgrades |
| `hall-loss` | Failed | 3,407 | 0 | 0.939, 0.990, 0.998 (0.95, 0.95, 0.98) | The nodes were not told their halls, since that release has no such setting |
| `slow-machines` | Failed | 1,480 | 0 | 0.937 (0.88) | Ack p99 0.30 s |
| `swipe-feed` | Failed | 0 | 0 | 0.241 (0.90) | Acked share 0.665. It ran before `site_bits_ratio` existed |
| `phone-crowd` | Void: a stall of 0.46 s; see [all runs](delay-line.md#phone-crowd-in-full) | 8,004 | 54 | 0.965 (0.98) | Missed by viewers' class: Wi-Fi 0, LTE 0.009%, poor 29%. First picture 0.375 s at the median and 1.66 s at p95 |
| `phone-sellers` | Failed | 9,140 | 0 | 0.498 (0.98) | Missed by sellers' class: Wi-Fi 1.8%, LTE 82%, poor 97%. Acked share 0.575 |
| `browsers-tenth-small` | Failed | 0 | 0 | 0.990 (0.98) | Goodput 0.851 (0.90), wait p99 14.2 s (1.5), 1,826 cloud node-seconds (1,600) |

An earlier run of `browsers-tenth-small`, on 8 cores that other jobs saturated, was void with 34,110 misses.

The deterministic simulator has no congestion window, so it flatters lossy senders: with later nodes, `vokalo plan` predicts a reach of 0.82 for `phone-sellers`.
