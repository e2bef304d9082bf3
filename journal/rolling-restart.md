# When a restarted node is ready

## Problem

A rolling restart must break no promise. The operator's only signal for "go on" is `/readyz`.

`make test-restart` restarts 14 nodes twice with SIGTERM, as fast as `/readyz` allows, under 650 viewers and 30
broadcasters on unshaped loopback. The judge is told of no fault, so it grants no allowance.

## Wrong guess

"An origin is ready once it is activated and in sync with its peer." On a small log that took under 100 ms, so the test
restarted hall b 140 ms after hall a. Both lost the first chunks of the same segments, and neither could cut them. The
only copy was then the broadcaster's, and the gateways began to drain 350 ms later. The one judged run had 2
`missed_segment` violations, marked as gaps. No acknowledged data was lost. The last section says why the resend came too late.

"In sync" describes the disk. It says nothing about the segments that are being cut.

## Options

| Option | Verdict |
| --- | --- |
| Tell operators to pause between origins | Rejected: orchestrators read only the endpoint |
| Ready once every broadcast has had a whole segment cut | Not built: one stalled broadcaster would block the restart |
| Ready no sooner than 3 s after the start | Chosen: it covers the longest redial (0.5 s) and the longest segment (1.4 s) |

With it, three runs of three passed, with a worst delivery of 1.03 to 1.05 s; it was 1.76 s before. A relay drained and
exited in 0.8 to 1.8 s.

## Why the resend was late

The same load ran with hall a, hall b (140 ms later) and one gateway (350 ms later) restarted 13 to 17 times per run. The first guess
was a segment that hall b stored while stopping but never delivered. Neither of the two traced misses was that, and the drain played no
part. In the first, from the end of the segment's capture:

| Time | Event |
| --- | --- |
| 0.75 s | Both halls answer a query with "missing" |
| 1.0 s | The next segment reaches the edge, which waits 800 ms for the hole |
| 1.05 s | The gateway first tries to request it, with its next periodic status. The shard's resend budget is spent on other streams |
| 1.73 s | The third try gets the budget |
| 1.9 s | The halls show it, as the edge marks the gap |

The gateway now requests such a segment when the second answer arrives, which removes up to 350 ms. That does not close the case:

| Version | Missed segments in each run | Worst delivery |
| --- | --- | --- |
| Before | 7 (13 restarts), 1 (17) | 2.74 s, 2.57 s |
| After | 4 (17), 1 | 1.90 s, 2.77 s |

The miss traced after the change waited 1.0 s for the budget. A larger budget risks the congestion that it was added against
(`ingest-acks.md`), and a longer wait for holes makes a full edge send three segments at once. Both were left as they are: two halls
that fail within one segment are outside promise 3, the gap is marked, and the segment is stored.
