# One independent checker

**Problem.** Two checkers recorded what clients sent and received, each with its own clients, cluster and rules: `test/audit`, and a separate module under `test/faults`.
CI ran none of the second one's 16 scenarios, and neither covered SRT, WHIP, rewind, clips, lost regions or the archive.

| Option | Verdict |
| --- | --- |
| Keep the separate module, and port the audit's probes to it | Its rules had fewer tests of their own, and the upgrade test is built on the audit |
| **Port the scenarios to `test/audit`** | Chosen. A scenario is a list of steps, and each step states what its fault allows |
| Keep both, and run both in CI | Every change of a protocol is then made three times |

The module's commands for several machines (`load`, `drain`, `read-hall`, `check`) were not ported; 583816fa has them. `-history` judges a saved run again.

## What the port found

| Finding | In | State |
| --- | --- | --- |
| The step that cut a relay from its peers dropped no packet | The old checker | It does now |
| "An estimate rose" compared the answers to two tickets of a viewer that had hedged its join | The old checker | Answers are matched by ticket |
| A segment that was archived while the other hall was down was never acknowledged | The product, by the new scenario `archive` | Fixed |
| A slowed site link delays the most watched stream at 70% of its load too, under both checkers | The product | The known issue is wider, and the only expected failure |
| A relay that was catching up answered 400 to the blocked reload of a player that had failed over to it | The product, by `overlap` in 2 runs of 3 | Fixed: 503 |
| A viewer with `lower=1` could never be moved by a rise, not even at the lowest rendition, where the promise allows it | The audit's rule, by the tour and `everything` | Only there it is now allowed |
| Any end passed in an exempt window, and an expiry counted although a later epoch had cancelled it | The port, by a second model's reading | Fixed |

The first runs of `restore`, `overlap` and `everything` (twice) failed by errors of the ported rules. The first 15 runs of the old `cuts` were starved of CPU, and are void.

## Three failures that had no cause

**A resume was redirected from the resume port.** An edge that starts with an empty disk while the directory is down has no ticket key. It took every ticket for invalid, and
sent the viewer to the entry port. It now refuses at once. The tour has this fault; the earlier build fails it.

**Admissions overtook older tickets in `churn`:** 368 of 1,297 in a repetition. About 45% came from a relay that had returned, and had no minimum wait yet. The others
overtook a few stragglers. The queue now orders by the whole cluster's tickets (9ee99db0).
A later run still had 327 of 1,212, and 325 of those overtook one viewer. A paused relay had admitted a request that this viewer had given up, and so redeemed its ticket. When the viewer next
retried there, 20 s later, it lost its 85 s. A relay now admits no retry that has waited through its pause. Counting only the second late admission was tried first, and let one ticket admit two viewers.

**`cuts` missed a segment after the site's return.** Seven runs and 56 further cuts did not repeat it. A harsher copy, with 32 streams and 22 cuts, did: seven viewers of parts
and two HLS players missed one segment each, all within the 7 s in which [catch-up is paid from the budget](../docs/internals/shared-links.md#one-budget-pays-for-recovery).
A relay that does not pay subscribes with `FutureCursor`. It then got only the later parts of the segment in progress, and could never assemble it. The parent now sends that segment
from its first part. A segment that was complete by then is still skipped, by design.

| The harsher copy, one run each, side by side | Native viewers' misses | HLS players' misses | Parts that arrived without their first |
| --- | --- | --- | --- |
| Before | 43 | 7 | 862, among them two of the three missed segments that were looked up |
| After | 1 | 0 | 371 |

The original failure left no log, so its cause is inferred. `cuts` then passed with seeds 1 to 11.

## Seeds

Series on 583816fa and on a build of an hour later, from seeds 200 and 2000: about 2,300 seeds, of which 16 failed.

| Seeds | Cause | State |
| --- | --- | --- |
| 304 on an earlier build; 542, 2368 | In an opaque stream, the half segment of an encoder that rejoins takes the HLS number of its next one | A known issue, with a signature |
| 819 | The rest of a partial write waited behind overdue media. Viewers gave up: 2,286 resumes | Fixed: 1 resume. Wrong guess: the write's deadline |
| 299, 1091 | A displaced viewer was told to wait 6 to 12 s | Both pass on fc54576e, after a change of the queue; a change of timing can also explain that |
| 372, 1540 | A parent pauses for 1 or 2 s on a site link that is 75 to 79% used. The failover's duplicates take up to 35% of the link, and other parents then seem late too | Open, in the known issue of full links. 1540 still fails on fc54576e |
| 1140, 2020 | After a cut on a link that is 84 to 91% used, a second wave of duplicates and catch-up fills it | The same; 2020 still fails |
| 1172, 2244 | An edge is cut off on a nearly full link. Another edge is short some seconds later, and queues a least watched stream | The same; both still fail |
| 2484 | Recovery took 13% of a slowed link, where 10% is allowed | Open, in the known issue of slowed links |
| 2740, 2884; 2973 | Dropped sessions after cuts; a backlog of 7 segments where 5 are allowed | Open; not traced |
| 1275 | The judge counted a stalled viewer of a killed process as attached | Open; an error of the judge |
