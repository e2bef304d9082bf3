# A new relay's capacity goes to younger tickets too (open)

**Found by:** a model testing the core.

**How it showed:** 80 viewers waited, 500 more joined 15 s later, and a relay with capacity for 46 was added. It took 19 to 23 of the 80, and 23 to 27 of the younger ones. 547cd82 does the same.

**Cause:** By reading: `getSupply` counts free capacity as the supply of one second, so it goes to the oldest of those who retry in that second. The other old tickets are still waiting for their hints.

**Fix:** None was tried. Keeping the capacity for them would leave it unused for up to one hint, which is 15 s in a large surge.

**Cost:** None.

**Tests:** `test/faults/history/new-relay-admits-younger-tickets.py`, an expected failure.
