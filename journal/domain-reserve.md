# A reserve for a whole domain

[Lowering](large-losses.md) carries a lost region only as far as its viewers accept a lower rendition. Free capacity carries all of them. The question is whether to keep it by default.

## The mechanism

`vokalo policy set --reserve domain` adds one hold that blocks upgrades, and the autoscaler adds the sum of those holds to its demand. Newcomers may take the capacity,
since a queue for a failure that may not come would be worse than the failure. The hold leaves 1.5 times the largest region's load free: with 1.25, the relays would still
take its loss for a large one, and lower its viewers.

Rejected without building:

| Option | Why not |
| --- | --- |
| A larger failover reserve, which also blocks newcomers | The largest region is 27% of `flash-sale`, so reach would fall by about as much until the cloud has booted |
| A reserve for the largest cloud zone too | It is rented in that zone, and so makes the zone larger |
| Subtracting the hold from each relay's limit in the autoscaler | The total hardly depends on the number of relays, so a new instance would seem to add a quarter less than it does |

## Its cost

`vokalo plan`, with and without `--reserve-domain`, seeds 1, 2 and 3. These are predictions of the deterministic simulator, not runs of processes.

| Scenario, and its largest region | Policy | Goodput of the first window | Reach | Node-seconds |
| --- | --- | --- | --- | --- |
| `flash-sale-small`, 27% | relay | 0.957, 0.967, 0.961 | 0.955, 0.953, 0.955 | 3,158, 3,245, 3,235 |
| | domain | 0.905, 0.911, 0.902 | 0.968, 0.968, 0.970 | 4,602, 4,696, 4,690 |
| `announced-sale-small`, 27% | relay | 0.979, 0.986, 0.986 | 0.993 each | 3,618, 3,675, 3,600 |
| | domain | 0.920, 0.930, 0.917 | 0.994 each | 5,513, 5,693, 5,458 |
| `cold-burst`, 41%; nobody accepts a lower rendition | relay | 0.940, 0.949, 0.931 | 0.734, 0.729, 0.717 | 1,984, 2,022, 2,055 |
| | domain | 0.947, 0.955, 0.948 | 0.738, 0.732, 0.725 | 2,457, 2,455, 2,458 |

Where viewers accept a lower rendition, the policy costs 5.5 to 6.5 points of goodput, since upgrades wait for more relays, and 45 to 55% more node-seconds. Reach gains a point:
more viewers start low. Where nobody accepts one, it costs 20% more node-seconds and no goodput, but it also has no upgrade to hold back, so it protects nobody until the relays have booted.

## The default

`relay`. The policy pays in every sale, and lowering pays only in the minute after a loss. A cluster whose viewers cannot be lowered should set `domain`.
