# An announced sale opened without its capacity

**Found by** a model testing the directory.

**How it showed.** With instances five times an edge's size, 139 of 227 promised viewers were admitted.

**Cause.** The planner took the owned relays' limits as constant. The failover reserve is sized by the largest link, so the first large instance takes about as much from the others as it adds.

**Fix.** `capacityModel` computes every relay's limit for each candidate count with the relays' own reserve formula, and takes the smallest count that suffices. `sale add` warns by the same model.

**Cost.** More instances where they are large beside the edges.

**Tests.** `TestSaleGetsItsCapacityFromLargeInstancesAndKeepsIt` failed on the earlier code and passes. `directory/sale-lacks-capacity.py`.
