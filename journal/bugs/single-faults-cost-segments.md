# Single faults and bursts that cost admitted viewers segments (open)

**Found by:** the simulator.

| Case | How it showed | Cause |
| --- | --- | --- |
| A parent pauses for 3 s while the site's links are 90% used | 62 misses | A failover is not paced; see `journal/nearly-full-links.md` |
| A site cut at 90% ingress | Seed 612: 8 misses, up to 10 s after the cut | The ingress queues for over 15 s, and broadcasters that lag by 0.75 s skip a segment |
| Both halls restart 0.3 s apart, beside edges of 0.05 cores | 3 to 16 misses in three of four seeds, and none without that quota | Not traced |
| An edge's link falls to a tenth in a full cluster with 40% HLS players | 9 and 70 misses beyond the allowance, in two of four seeds | Not traced |
| 600 HLS players fill the relays in 0.5 s | 1,185 to 2,701 misses, and 19 to 141 drops. Seed 826 had 3 misses at a cloud relay that had just started | Each player first fetches three old segments, for which nothing is reserved (inferred) |

**Fix:** None was tried here. Reserving that backlog would refuse HLS players at a relay that has capacity, and a stock player does not retry.

**Tests:** `TestKnownIssues` in `internal/lab/deterministic` reports each as skipped while it is there. The site cut has only its seed.
