# When a restarted node is ready

## Problem

A rolling restart must break no promise. The operator's only signal for "go on" is `/readyz`.

`make test-restart` restarts 14 nodes twice with SIGTERM, as fast as `/readyz` allows, under 650 viewers and 30
broadcasters on unshaped loopback. The judge is told of no fault, so it grants no allowance.

## Wrong guess

"An origin is ready once it is activated and in sync with its peer." On a small log that took under 100 ms, so the test
restarted hall b 140 ms after hall a. Both lost the first chunks of the same segments, and neither could cut them. The
only copy was then the broadcaster's, and the gateways began to drain 350 ms later. The one judged run had 2
`missed_segment` violations, marked as gaps. No acknowledged data was lost. Why the broadcaster's resend came too late
was not traced.

"In sync" describes the disk. It says nothing about the segments that are being cut.

## Options

| Option | Verdict |
| --- | --- |
| Tell operators to pause between origins | Rejected: orchestrators read only the endpoint |
| Ready once every broadcast has had a whole segment cut | Not built: one stalled broadcaster would block the restart |
| Ready no sooner than 3 s after the start | Chosen: it covers the longest redial (0.5 s) and the longest segment (1.4 s) |

With it, three runs of three passed, with a worst delivery of 1.03 to 1.05 s; it was 1.76 s before. A relay drained and
exited in 0.8 to 1.8 s.
