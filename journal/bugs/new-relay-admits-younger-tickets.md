# A new relay's capacity goes to younger tickets too

**Found by:** a model testing the core.

**How it showed:** 80 viewers waited, 500 more joined 15 s later, and a relay with capacity for 46 was added. It took 19 to 23 of the 80, and 23 to 27 of the younger ones. 547cd82 does the same.

**Cause:** By reading: `getSupply` counts free capacity as the supply of one second, so it goes to the oldest of those who retry in that second. The other old tickets are still waiting for their hints.

**Fix:** [The cluster's histogram of waits](../queue-order.md). Two earlier attempts were not kept. Keeping the capacity for them leaves it unused for up to one hint, which is 15 s in a large surge.

| Attempt | The script | Goodput of `vokalo plan scenarios/flash-sale.yaml`, 40 to 160 s, seeds 101 and 77 |
| --- | --- | --- |
| None | Fails | 0.982, 0.969 |
| `getSupply` divides free capacity and the spill budget by the mean hint, and the budget by `spillFactor` | Passed its one run, with all 46 for the oldest tickets | 0.981, 0.966 |
| The same without `spillFactor` | Not run | 0.981, not run |

The first confirms the cause. Its reach is 0.960 and 0.963, against 0.961 and 0.963. Unrelated changes have moved the goodput by 0.003, so more seeds could show that it costs nothing.

**Cost:** None.

**Tests:** `test/faults/history/new-relay-admits-younger-tickets.py`, and `TestNewCapacityGoesToTheClustersOldestTickets`.
