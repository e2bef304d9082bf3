# The autoscaler rented instances that lowered the capacity

**Found by:** a model testing the fixes.

**How it showed:** With two central relays of 100 Mbit/s and no edge, a quota of two instances of 10 Mbit/s cut the admitted viewers from 114 to 36.

**Cause:** The first instance limits each central relay to the viewers that it could hold itself. The target was cut to the quota without a look at the result.

**Fix:** If the quota's instances would lower the capacity by a tenth, none is ordered. A first version without that margin failed `TestAnnouncedSaleRentsAnInstance`. The limit itself remains, so a first small edge still lowers the capacity of such a cluster. For an order that the provider delivers only in part, see `partial-order-lowers-capacity.md`.

**Cost:** None.

**Tests:** `TestNoInstanceIsOrderedIfTheQuotaWouldLowerTheCapacity` and `test/faults/directory/instances-lower-capacity.py`.
