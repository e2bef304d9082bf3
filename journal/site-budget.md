# One budget for the site's link

**Problem.** On 0001eadc, `push-surge` missed 94,808 segments with no fault, at a reach of 0.58 and 0.47 (seed 501, 8 cores; the run was also void, after the first miss).
Full edges spilled viewers to the central relays, which budgeted only their own links. The gate that closed the central tier reacted once the edges were starved.
[Shared links](../docs/internals/shared-links.md#one-budget-for-the-sites-link) describes what replaced it.

## What can be measured

Every edge logged the delay of its parents' heartbeats, in `push-surge` with the central viewers capped at 600 Mbit/s, and without a site link. The columns are the five
heartbeats of one second, as the lower quartile and the 90th percentile over all links, in ms.

| Run | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Site link, before the surge | 0, 8 | 0, 1 | 0, 2 | 0, 25 | 36, 164 |
| Site link, 600 Mbit/s of viewers | 46, 258 | 28, 63 | 0, 2 | 0, 19 | 48, 459 |
| No site link, all viewers admitted | 0, 3 | 0, 69 | 2, 120 | 6, 25 | 0, 8 |

A segment's burst fills the queue at any load, so a queue alone means nothing. The share of the time with a queue grows with the load, long before the link is full.
The lower quartile shows it, and the 90th percentile is mostly the edges' own CPU.

## Options

| Option | Outcome |
| --- | --- |
| A fixed cap of 600 Mbit/s | Passes `push-surge`, with reach 0.9625 and 0.9363 in a copy of 50 s. It is wrong for every other link |
| Rise until the link queues for good, then back off | Not built. The evidence is 2 s old, and an admitted viewer cannot be taken back. It remains as the fallback for a load without bursts |
| Probe with padding, or pace the viewers just above the estimate | Not built. Pacing removes the bursts that the estimate needs, so only a declared link is paced |
| The leader keeps the estimate | Not built. With one estimator at each central relay, a new leader and an outage need no further code |
| The queue's share of the time; chosen | On real processes the estimate settles at 2,470 to 2,600 of a true 2,500 Mbit/s |

## Steps

| Change | Before | After |
| --- | --- | --- |
| Hold the peak of the share, and count other large streams into the burst | Two real runs of `push-surge` crept to 970 Mbit/s of viewers, and missed 64 and 4 segments. Displaced viewers were offered 300 of about 1,400 free | No miss; 400 to 550 offered |
| Newcomers stop at 60%, not 66% | A reading of 0.6 let the viewers creep to 984 Mbit/s, without a miss | A margin |
| Displaced viewers stop at 80%, not 90% | `region-loss` filled the link with catch-up and handshakes (simulated) | It passes, together with lowering |
| The estimate rises by at most 6% a second once the link queues | A lost region raised it from 1,700 to 3,100 of a true 2,000 Mbit/s, and viewers missed 1,347 segments | Not repeated on real processes |
| Viewers' limits fall during a saturation, and a lag of 1 s counts as one | With the link halved for 15 s, reach meanwhile was 0.33: the edges ended copies, which raised the viewers' limit (simulated) | 0.65 |
| A central relay does not blame its own link for a saturation | Reach 10 to 21 s after that fault was 0.82, against 0.92 before it | 0.89 |

## When the copies alone do not fit

I expected the edges' own rule for a shortage to be enough. At 550 Mbit/s it left a reach of 0.1 to 0.35 (simulated). There were four causes:

- A short edge refused the sale's first copy like any other. The parents now decide, by audience.
- One edge added the streams that another had ended. The parents' verdict now reaches all at once, and resumes need a reservation.
- Subscriptions to a status alone filled the less watched half of an edge's streams, so nothing could be ended. Counting only those with media took the misses from 118,266 to 14,447.
- The remembered rate followed the reserved load down, to 453 of a true 700 Mbit/s. It is now what the link delivers.

Two attempts gained nothing. Forbidding every move between parents on a limited link gave 57,750 misses against 40,775. Slowing the rise of the remembered rate for copies too kept them limited for 40 s after a shortage.

## The sweep

`push-surge` for 65 s in the deterministic simulator, one run each. The copies need about 1,100 Mbit/s, and all viewers about 2,500. A cell has the reach in 52 to 61 s, the missed segments and the dropped sessions.
The kill takes 8% of the edges at 42 s, and allows lower renditions, which 0001eadc does not use.

| Site link, Mbit/s | No fault, 0001eadc | No fault | Kill, 0001eadc | Kill |
| --- | --- | --- | --- | --- |
| Unlimited | | 0.997; 0; 0 | | 0.970; 0; 0 |
| 4,000 | | 0.992; 0; 0 | | 0.927; 0; 0 |
| 2,500 | 0.945; 4,368; 365 | 0.955; 0; 0 | 0.913; 5,020; 593 | 0.881; 0; 0 |
| 1,800 | | 0.929; 0; 0 | | 0.864; 16; 55 |
| 1,400 | 0.801; 0; 0 | 0.926; 0; 0 | 0.833; 37; 1 | 0.863; 143; 152 |
| 1,100 | | 0.918; 0; 0 | | 0.858; 838; 239 |
| 900 | 0.641; 3,554; 0 | 0.932; 169; 0 | 0.710; 5,424; 131 | 0.873; 878; 217 |
| 700 | 0.537; 46,537; 244 | 0.942; 5,290; 151 | 0.590; 51,105; 622 | 0.874; 4,594; 154 |

The new columns include gathering, second feeds and lowering. At 1,400 Mbit/s, 0001eadc drops fewer sessions in the kill because its edges were a fifth empty.
The simulator is kinder to 0001eadc than real processes are: there, 2,500 Mbit/s collapses to 0.47.

## Real processes

At c77c4de8 or a few fixes later, one run each, on AMD EPYC cores.

| Run | Result |
| --- | --- |
| `push-surge`, seeds 501 to 503, 10 cores | Pass, with reach 0.960 to 0.965 and 0.950 to 0.972 |
| The sweep's kill at 1,400 Mbit/s | Reach 0.865; 281 misses and 162 dropped, all after the kill. The simulator predicted that |
| The sweep's kill at 900 Mbit/s | Reach 0.819; 15,806 misses from the surge on, and 221 dropped. The simulator predicted an eighteenth of those misses |
| `flash-sale` cut to 95 s, 32 cores: goodput against demand in 40 to 90 s | 0.6784, and 0.6746 on 0001eadc. The central relays fill about 5 s later |
| `browser-crowd` cut to 95 s: the same in 30 to 90 s | 0.5510, and 0.5547 on 0001eadc. No central relay had viewers, so the cause is another change; it was not traced |

Two runs of `push-surge` on 6 busy cores failed on reach (0.68 and 0.93 in the first window). In the first the edges' CPU limit bound, and the site's budget had capacity left; the second was not traced.
`site-uplink` passed on seed 300, before the last two commits to the budget. In the simulator, the whole `flash-sale` had a goodput of 0.9847 against 0.9836 with the first version,
`hot-region` a reach of 0.831 against 0.830, and `browser-crowd` at a tenth of its bytes a goodput of 0.8286 against 0.8338.

## Left

- [A later entry](site-shortage.md) replaces the limits and the shedding for copies.
- A declared rate was run under load only in the simulator. On real processes, 10 Mbit/s admitted 20 of 60 viewers, who took 8.4.
- The edges' own gates (`isLinkFull`, `acceptsStreams`, `cutOff`) remain for backhauls and cuts, which the budget does not see.
