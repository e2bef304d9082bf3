# Failure domains, and parents without the directory

## The problem

Placement knew no halls, so a lost hall took both parents of about a quarter of the groups. With half of the central relays, an origin and two replicas killed, 6,829 of 12,000 viewers missed about 5 segments each.
With both parents of a sale and the quorum dead, the sale stopped until the directory returned. A viewer's three fallbacks could all be in its own region, and a newcomer of a region that was cut off had no answer for 55 s.

## Decisions

| Question | Taken | Not taken |
| --- | --- | --- |
| Halls of unequal size | Each group spans them anyway. A parent that is full refuses new streams, which then use the holder in the larger hall | A bound on a relay's slots, which leaves some groups in one hall |
| How fast a returning hall gets slots | 20 a second, so 13 s for all groups | The 5 a second of rebalancing need 51 s, and `hall-loss` loses the other hall after 50 s |
| A viewer's first fallback | Still in its region as far as that region's reserve suffices. A lost region costs it one hedge of 250 ms | Always another region: every single failure would then move viewers to distant relays |
| A seller's first fallback | From the view if the hints show no capacity in the other hall | From the hints alone. Two of 500 sellers that connected in the first 0.2 s had no fallback in hall a, and were off air for 3.5 and 8 s (deterministic) |
| Who stands in for silent holders | The central relays in a rendezvous order of the slot, under the holder's token. Servers check the token and not the holder, so this needed no new frame, and a move of the slot fences the stand-in | A lease between central relays would need a quorum of its own. More direct pulls would make the halls' load depend on the number of edges |
| When | At once, with or without the directory, which needs 3 s to move a slot | Only while the directory is silent: two paused parents cost segments too |
| A newcomer's way out of its region | A backup entry that the app configures, tried after 1.25 s | Discovery alone cannot work, since it asks the same dead relays. A third hedge at 0.75 s would add a handshake for every slow join of a surge |

## Results

Spreading alone made `hall-loss` pass (seed 503, real processes, one run): no miss, and a reach of 0.994, 0.997 and 0.998.
Later builds passed seeds 503, 1 and 2. A first run of seed 2 was void: its host had 13 to 32% of its CPU stolen, and 337,040 segments were missed.
`TestSaleOutlivesBothParentsAndTheQuorum` kills both parents of a sale and two of three replicas, and nothing is missed. The halls send the latest segment 8 times: to two holders, and then to two stand-ins.
The same faults on real processes, with 800 viewers at six edges, missed nothing on three seeds.
`TestNewcomersAndSellersOfACutOffRegionAreAnsweredByAnother` has the simulated clients' way out of a region; the Go clients and the browser player have a test each.
