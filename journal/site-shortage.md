# A site's link that is shorter than the copies

**Problem.** With [the budget](site-budget.md), a link below the edges' copies still cycled between saturation and shedding. Halving it for 12 s cost 126,313 missed
segments, and the sale had most of the gaps. Without any fault, a link at 64% of the need dropped 151 admitted viewers.
[Shared links](../docs/internals/shared-links.md#a-shortage-falls-on-the-least-watched) describes the result. Figures are from the deterministic simulator, one run each, unless they say otherwise.

## A newcomer's copy, or an admitted viewer's

Each doubling of a copy's audience raised its limit by 2%, and the limit followed the load. Any audience of four thus passed for ever, and the link sat at 100%.

| Design | Commit | 900 Mbit/s: reach in 52 to 61 s; misses; dropped | 700 Mbit/s |
| --- | --- | --- | --- |
| A sale's copies pass, and the long tail's end | 5ea4d899 | 0.932; 169; 0 | 0.942; 5,290; 151 |
| One limit holds for every audience; chosen | efa1db13 | 0.912; 0; 0 | 0.626; 231; 0 |

This is a real trade-off: at 700 Mbit/s, thousands wait for the sale so that 151 viewers keep their streams. Existing sessions rank above newcomers, so the second is kept.
Moving the long tail's viewers to edges that carry the same renditions would serve both. It was not built.

## The link halves for 12 s

`push-surge` at 1,100 Mbit/s, with about 13,000 viewers of the sale. Each row adds to the previous ones.

| Change | Missed segments | Gaps and late segments of the sale |
| --- | --- | --- |
| Before: each edge ends 4 to 16% a second | 126,313 | 108,181 |
| The parents end exactly the excess | 46,097 | 41,383 |
| No direct pulls. They had taken about 240 of the 550 Mbit/s | 37,317 | 31,983 |
| Act at once below three quarters, and spare crowds for 6 s | 15,326 | 12,837 |
| Hold back the long tail on all links, after a wait of 550 ms / 250 ms | 13,871 / 4,434 | 10,792 / 2,073 |
| The same, by links that stay blocked for 0.7 s; chosen | 2,879 | 350 |
| The final code | 2,383 | 280 |

A wait of 250 ms would also have held the long tail in every ordinary burst. Two other seeds had 2,500 and 4,600 for the sale at the row before the last, so the last digits mean little.
The other misses are those of the viewers whose copies ended.

## What went wrong on the way

| Symptom | Cause and remedy |
| --- | --- |
| On real TCP, a link at a third never counted as saturated | Its losses silenced the subscribers as a cut does. A link that delivers 10 to 75% for 2.5 s is now slow, not cut |
| A link that was 90% used ended copies after a failover | A second of queue and 92% of the rate were too eager. It takes 2 s and 97% |
| On a host with 13% steal, single parents ended half of their copies | After a pause they went by their own subscribers alone. Those must now find other sources late too |
| Edges left parents that were silent for 0.6 s on a full link | A link that was opened during the queue took it for its own delay, and so proved the path clear |
| Copies returned beyond their limit | Each hint reopened a share that its reports did not include yet |
| Limiting copies by the sent rate instead of the reserved one | No fewer misses, and less reach. Not kept |

## Displaced viewers

Seven of 15 edges are killed and return after 8 s, behind a link of 300 Mbit/s. The displaced crept up to 97% of it, and the returning copies overflowed it.

| Variant | Seeds with a miss of an undisturbed viewer | 8% killed at 1,400 Mbit/s: dropped, in three seeds |
| --- | --- | --- |
| Before | 3 of 6, with up to 27; another build had 671 | |
| Resumes stop at a queue share of 76 and 79%, not 80 and 85% | 4 of 8, with up to 9 | 105 to 119 |
| The copies count at their peak of 20 s | 1 of 6, with 1 | 135 to 251 |
| Both; chosen | 0 of 8; later builds had 2 and 7 in one seed each | 161 to 277 |

The viewers that nothing has touched were put first, at the cost of about 100 more displaced viewers in the queue. `region-loss` has the same reach with both.

## The sweep

As in [the budget's](site-budget.md#the-sweep): reach in 52 to 61 s, missed segments and dropped sessions, at b0d08db7. The copies need about 1,100 Mbit/s.

| Site link, Mbit/s | No fault | 8% of the edges killed |
| --- | --- | --- |
| 4,000 | 0.981; 0; 0 | 0.922; 0; 0 |
| 2,500 | 0.937; 0; 0 | 0.871; 0; 8 |
| 1,800 | 0.916; 0; 0 | 0.854; 256; 140 |
| 1,400 | 0.917; 0; 0 | 0.853; 406; 266 |
| 1,100 | 0.896; 0; 0 | 0.836; 842; 248 |
| 900 | 0.842; 0; 0 | 0.825; 2; 4 |
| 700 | 0.813; 2,456; 0 | 0.717; 2,000; 16 |
| 550 | 0.587; 1,938; 164 | 0.627; 2,282; 325 |

No point collapses. A kill in a full cluster queues displaced viewers, which counts as dropped. At 700 and 550 Mbit/s the long tail overshoots the link in the first 5 s, before
any evidence exists; at 700 the link then stays full, with a queue share of 0.8 that ends nothing, and the long tail keeps missing segments. That does not end within 10 s.
A kill of 26% at 2,500 Mbit/s queues 2,473 viewers. This sweep has no point on real processes.

On real processes, `slow-site-link-delays-most-watched.py` cost the most watched stream up to 24 segments before, and up to 1 to 14 in seven runs of the steps above. Its
connections are silent for over 3 s after the link falls to a third, which no order of sending can repair.

## A full link with a queue share of 0.8

At 700 Mbit/s the copies had reserved 707 and got about 645, for 50 s. Most subscribers saw a queue share of 0.8, which ends nothing and even lets a crowd's copies grow.
The network divides the link equally among connections, so only the busiest ones, at the sale's parents, fell behind, by up to 2.8 s. A lower quartile and a median hide those by design.

| Change, at 700 Mbit/s | Reach; missed; dropped | The last gap |
| --- | --- | --- |
| None | 0.813; 2,456; 0 | At the end, 65 s |
| The link is full at 0.8 if a twentieth of the copies lag by a second; chosen | 0.624; 281; 21 | 16 to 20 s |
| Also the ceiling from the mean of the sent rate, not its latest sample, which had been 7% high | 0.565; 291; 13 | The same; not kept |

The earlier reach came from copies that the link did not carry. The sweep with that change, where the rows from 900 Mbit/s up are as above:

| Site link, Mbit/s | No fault, seed 501 | Seeds 502 and 503 | 8% of the edges killed |
| --- | --- | --- | --- |
| 700 | 0.624; 281; 21 | 0.537; 0; 0 and 0.768; 0; 0 | 0.607; 523; 125 |
| 625 | | 0.596; 314; 31 and 0.653; 809; 107 | |
| 550 | 0.476; 1,790; 95 | | 0.503; 3,478; 385 |

The long tail still overshoots an undeclared link at 4 to 6 s, when it arrives within 5 s. At 700 Mbit/s 95% of the gaps lie before 12 s, and at 550 over 90% before 20 s; those after 12 s are mostly of viewers that return from the queue.
Single gaps recur at 550 and 625 Mbit/s. After the kill, the displaced that fit nowhere resume as others leave, for up to 20 s at 550 Mbit/s.

## Scenarios on real processes

One run each. Those of 0001eadc followed on the same machine.

| Scenario | Build, cores | Result |
| --- | --- | --- |
| `flash-sale`, whole | efa1db13, 32 | Passes, with goodput 1.011 and 0.996. 0001eadc, cut to 170 s: 0.982 and 0.997 |
| `miss-storm` | efa1db13, 32 | Passes |
| `hot-region` | efa1db13, 8 | Passes, with reach 0.833 and 0.998 |
| `push-surge`, seeds 502 and 503; seed 501 | efa1db13, 12; after b0d08db7, 10 | Passes |
| `site-uplink` | About b0d08db7, 8 | Passes. An earlier run, of efa1db13, was void with 13% steal, and missed 51,505 segments |

## `site-uplink` in the simulator

With every client simulated, seed 300 meets every limit on reach, and fails by 25 missed segments at eadf337b. 0001eadc, which passed on real processes with three seeds, fails there by 14.
The 20 examples in the report are all of the long tail, 6 to 7 s after the cut of 3 s. In the one that was traced, the seller's connection stayed silent until its gateway closed it, 3.2 s after the cut.
That fits a retransmission timer that had doubled once more. The file has no paths, so the gathering of distant viewers does not act in it.

## The last sweep

At 18c5b923, with seed 501 and one run each: reach in 52 to 61 s, missed segments and dropped sessions. The kill takes four random edges at 42 s.

| Site link, Mbit/s | No fault | 8% of the edges killed |
| --- | --- | --- |
| 4,000 | 0.997; 0; 0 | 0.949; 0; 0 |
| 2,500 | 0.979; 0; 0 | 0.918; 102; 74 |
| 1,800 | 0.957; 0; 0 | 0.895; 130; 70 |
| 1,400 | 0.954; 0; 0 | 0.893; 754; 359 |
| 1,100 | 0.943; 0; 0 | 0.894; 408; 119 |
| 900 | 0.792; 0; 0 | 0.803; 286; 177 |
| 700 | 0.648; 0; 0 | 0.651; 95; 62 |
| 625 | 0.559; 352; 35 | 0.628; 715; 138 |
| 550 | 0.407; 1,115; 43 | 0.551; 1,178; 66 |

**The single gaps that recur at 550 and 625 Mbit/s are no new shortage.** Each marks what a viewer missed while it was queued, and is sent when it is admitted again. One was queued at 7 s, and returned at 52 s.
Apart from the 3 s after such a return, no viewer in these 18 runs had a gap or a late segment after 15 s, and none at all from 700 Mbit/s up. A kill thus costs only the viewers that it sends to the queue.

At 550 and 625 Mbit/s the long tail overshoots the link from 5 s on, and its last gaps come before 15 and 10 s. The simulator's invariants fail there: an edge is short without a fault, some displaced viewers wait
behind newcomers, and at 550 recovery takes its whole budget. No small fix was found for [the overshoot](next-limits.md#channels-and-regions).
Declaring the link avoids most of it: at eadf337b, 550 Mbit/s and seed 502, 1,388 misses and 159 drops became 28 and 0.
