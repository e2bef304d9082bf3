# Large losses

The reserve holds one relay's viewers. `region-loss` takes 16% of a full fleet: 2,900 Mbit/s of viewers, against 830 that the other edges
have below their hard limit and about 700 that the site's link can spare. On 0001eadc (seed 502, one run) it missed 203,669 segments and
dropped 4,398 sessions. At the lowest rendition the same viewers need about 1,150 Mbit/s.

## Who knows the size of the loss

[Probes](peer-probes.md) have since replaced the inference that this section describes.

After a kill, all viewers resume within about 0.3 s. Each surviving edge gets about 45 of them, and has capacity for 12 at their own rendition.
So the decision must be made by about the fifth.

| Option | Result |
| --- | --- |
| Lower every resume that enters the reserve | It lowers viewers for one failed relay, which promise 4 forbids. Not built again |
| Ask the directory | It knows after 1.75 s, and the view after 3 s. It would also be on the path of a failover. Kept only as late evidence |
| Probe the relay that the ticket names | Exact after a kill. A silent relay needs a timeout of about 0.3 s, in which the reserve is gone. Not built |
| Admit at full rate, and lower later | It lowers sessions that their relay serves on time. Not built |
| **Infer it from the relays that resumes name** | Chosen. The fourth or fifth resume shows a lost region |

Inference has four ways to be wrong, and a rule against each:

- Phones resume all the time, and name random relays. The threshold is the usual count, which each relay learns, plus four standard deviations and 3.
- When viewers lose their own network, every relay is named. Each relay then also loses its own viewers, which cancels the evidence.
- That was not enough for an outage of several seconds, which lowered up to 425 viewers. So a resume is evidence only if its cursor is as recent as a failover leaves it.
- An HLS player leaves its holder when only the cloud relay of its segments has failed. One cloud relay thus makes many holders look failed. Such failovers count
  only beyond what one relay can cause, and lower a player only within 2 s of the evidence for that relay's failure. That allowance at first applied without cloud relays too.
  A fleet of 16 edges with only HLS players then saw a lost region 3 s late, missed 310 to 359 segments and dropped about 43 sessions; now 0 or 1, and none (three seeds).

An outage of one region's viewers that closes none of their connections still looks like the loss of that region. It is a known issue: 7 to 14 of 1,100 viewers resume lower, and are restored within about 12 s.

## Result

`vokalo simulate scenarios/region-loss.yaml` passes on seeds 502, 1 and 2, with real processes on 20 cores of an otherwise idle machine, one run each. Its faults allowed 18, 42 and 46 misses.
Five runs of earlier builds on an overloaded machine failed: one was void, and the others missed 501 to 1,898 segments and dropped 13 to 41 sessions.
In the deterministic simulator seed 502 passes, and seeds 1 and 2 each miss 4 segments beyond the allowance.

`cloud-reclaim` missed nothing in its one run with real processes, but failed: 7 viewers were lowered 7 s after the kill. The 2 s bound above removes the likely cause, and has not been run with real processes.

## Each step's gain

A shortened copy of `region-loss` with the kill only, in the deterministic simulator, one seed.

| Step | Missed segments | Dropped sessions |
| --- | --- | --- |
| The displaced resume at the lowest rendition. Central relays admit them up to their own links, and so saturate the site's | 117,619 | 800 |
| Central relays admit within the site link's budget | 3,605 | 262 |
| No redirect to a suspected relay, and an edge takes the margin above its reserve before it redirects | 12 | 1 |

Later steps removed what the second loss of the full scenario showed. Restored viewers stay off the site's link, which is the reserve for the next loss.
A redirect carries `displaced=1`, since a central relay sees too few first resumes to infer the loss. A waiting HLS player is redirected to the same relay, which keeps its session.

## Misses and drops by the share of edges lost

The fleet and audience of `region-loss` in the deterministic simulator, seed 1, one run each. Random edges are killed at 35 s and return 15 s later.
The fault has no allowance, so every miss counts. The ideal system is computed: it knows the loss at once, lowers whoever accepts it, and fills the edges to 97% and the whole site link.

| Edges lost | Before (00d2862a): missed / dropped | After (a13fdf08): missed / dropped | Lowered | Ideal: missed / dropped |
| --- | --- | --- | --- | --- |
| 2% | 0 / 0 | 0 / 0 | 0 | 0 / 0 |
| 4% | 0 / 0 | 0 / 0 | 0 | 0 / 0 |
| 8% | 16 / 1 | 13 / 1 | 14 | 0 / 0 |
| 16% | 133,691 / 576 | 139 / 9 | 891 | 0 / 0 |
| 24% | 55,623 / 1,948 | 3,283 / 91 | 1,384 | 0 / 0 |
| 32% | 75,851 / 3,182 | 12,916 / 698 | 1,834 | 0 / 0 |
| 40% | 87,635 / 3,748 | 23,844 / 1,614 | 1,905 | about 170 / 95 |

The lowered viewers are restored within about 5 s of the edges' return. The drops at 8% and 16% are HLS players whose three holders all failed.

From 24% the curve is far from the ideal. The first resumes take capacity at their own rendition, the budget keeps a margin of the site's link, and the catch-up of the displaced still
overflows that link. The overflow reaches viewers of healthy edges, and lowered 55 of them at 32% and 4 at 40%. It is a known issue. Without a limit on the site's link, a loss of 7 of 15 edges
cost the other viewers no segment.

## Wrong guesses

- The maximum of the last 6 s as the free capacity. It is far too high while a fleet fills, so a loss looked small.
- That 80% of the free capacity is usable at full rendition. Searches fail earlier; two thirds hold.
- That edges were late because they were filled to 97%. A cap of 96% changed nothing: the simulator charged handshake bytes for dials to dead nodes.
- That central relays would infer the loss as edges do. Resumes reach them only by redirect.
- That restoring needs priority over native upgrades only. HLS upgrades took the capacity first.
