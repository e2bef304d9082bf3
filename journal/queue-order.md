# The queue's order

The audit's `churn` scenario had 28 to 38% of the admissions overtake a ticket that was 10 s older, against a limit of 20%. The simulator showed 45% with no fault at all.

| Cause | Why the earlier design missed it |
| --- | --- |
| A few tickets were stranded at a central relay, which has almost no departures. Every admission elsewhere overtook them | A relay's budget for sending tickets elsewhere followed the length of its queue, so one ticket in 850 left after 25 s on average |
| A relay that returned gave its whole link to the young tickets that had gathered there | It knew only its own queue |
| A new relay's capacity went to whoever retried first | Each sender took the free capacity for the supply of one second |
| HLS players of a hot region waited far longer than everyone else | They cannot wait elsewhere, and each relay had an even share of the spill |

All four lack one fact: how many older tickets the cluster has. Each relay now reports a histogram of its tickets' waits, and the hints carry the sum. A histogram was chosen over quantiles since
sums are exact, and since one stranded ticket distorts the top quantile. It has about 60 numbers for a queue of a minute, and none without a queue.

## Options

The deterministic simulator, by the audit's definition, seed 1. "Steady" is 6 edges and waits of 60 s. "Faults" is 4 edges, waits of 90 s and seven faults. "Hot" has 12 edges, a region with six times the demand, and half HLS players.

| Each row adds to the one above | Steady | Faults | Hot |
| --- | --- | --- | --- |
| Before (583816fa) | 0.45 | 0.47 | 0.62 |
| Budgets by the share of the old tickets. A ticket 4 s behind the cluster's oldest does not spill, and leaves 2% of a link free | 0.11 | 0.23 | 0.51 |
| The supply leaves out one viewer for each relay, and the departures of the next second | 0.01 | 0.18 | 0.22 |
| Instead of 2%, it leaves whatever has been free for under 5 s | 0.05 | 0.17 | 0.26 |
| A relay sends tickets elsewhere by its oldest, not by its minimum wait | 0.00 | 0.12 | 0.31 |
| 3 s, and a minimum wait of their own for the tickets that are behind (chosen) | 0.00 | 0.13 | 0.19 |

The measure is noisy, since one late ticket counts for every admission that passes it: other seeds moved the last two columns by up to 0.1. The hold of 5 s was kept for what it does
at a relay that returns, which the columns do not show: its first 60 admissions were then all old tickets.

Reach went from 0.744, 0.452 and 0.759 to 0.743, 0.445 and 0.755. The wait p99 fell from 72, 108 and 98 s to 69, 94 and 71 s.

## Wrong guesses

- That the reported free capacity is usable. Half a viewer at each relay added up to more than the stranded tickets needed, so nothing was kept for them.
- That one minimum wait would do. Capacity that was held raised the supply, the minimum wait fell to 0, and first attempts took that capacity when its hold ended.
- That every refusal is a ticket. A flood at one edge, with hints of 15 s, then looked like old tickets, and kept every other edge from spilling.

## Left

With real processes the audit's `churn` passed one run and failed another, in which a paused relay had marked one waiting viewer's ticket as used. `new-relay-admits-younger-tickets.py` passed its one run. `hls-queue-unordered-across-relays.py` passed once too. It stays an expected failure,
since such a player must spill within the 5 s of a hold.

Where refusals are so expensive that hints reach 15 s, the order is no finer than a hint: 0.60 overtook, against 0.63 before. That takes a `byte_divisor` of 200, or a relay that is short of CPU.
