# Single faults that cost admitted viewers segments (open)

**Found by:** the simulator.

| Case | How it showed | Cause |
| --- | --- | --- |
| A parent pauses for 3 s while the site's links are 90% used | 396 misses in 12 of 32 seeds, since `failover-causes-further-failovers.md` | A failover is not paced; see `journal/nearly-full-links.md`. The broadcasters' resumes add 15 to 20% to the ingress, and the parent sends segments 2.7 s old when it continues |
| A site cut at 90% ingress | Seeds 260 and 612 on d20cf33b: 3 and 2 misses, 10 to 12 s after a cut of 3 s | The ingress queues for 15 to 19 s, and broadcasters that lag by 0.75 s skip a segment |
| An edge loses its upstreams beside a backhaul that is 80% used | Seed 420 on d20cf33b: 7 misses | See `moves-fill-a-backhaul.md` |
| Both halls restart 0.3 s apart, beside edges of 0.05 cores | Misses in 2 of 40 seeds, since `filled-hole-is-sent-late.md` | In seed 21 the second hall is killed after it has sent a segment to only some parents. It has stored that segment, so the gateway requests no resend, and a hall shows nothing from its disk or from repair |
| An edge's link falls to a tenth in a full cluster with 40% HLS players | 9 and 70 misses beyond the allowance, in two of four seeds | The slow edge [admitted the queue](../slow-link-detection.md#a-link-at-a-tenth-admitted-the-queue), which is fixed. [A few misses](hls-remaining-leads.md) remain on real processes |

**Fix:** The two files that the table names remove one cause each. Showing a stored segment again needs either a hall that reads its disk for the live cache, or a gateway that delays the ack; neither was tried.

**Tests:** `TestKnownIssues` in `internal/lab/deterministic` reports each as skipped while it is there. The site cut shows there with seed 0 alone, of 0 to 15.

**Review of the seeds:** d3f069f7 and 45aefa9d moved the first seed of two cases, since fixes had made their misses rarer. A model that had written neither checked them on d20cf33b.
The scenarios, the allowances and the check for further violations are unchanged, so the test is as strict. It shows that an issue exists, and not how often.

| Case | Seeds run | Seeds with misses | The test's seeds |
| --- | --- | --- | --- |
| The failover | 0 to 19 | 8, 10 and 12 to 17, with 1 to 179 each | 13 to 16, all with misses |
| Both halls | 16 to 23 | 19 with 6, and 21 with 29 | 18 to 21 |
| A link at a tenth | 0 to 19 | 10 and 18, with one beyond the allowance each | 10 to 13; 0 to 3 no longer show it |

No run had a violation of another kind; dropped sessions were not counted in seeds 0 to 3 of the last case. The misses were not traced again.
