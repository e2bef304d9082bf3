# A few small instances lowered the capacity of a cluster without edges

**Found by:** a model testing the fixes. The two leads are from models testing the autoscaler and a restore.

**How it showed:** The provider delivered 2 of the ordered instances, and a sale of 95 viewers that the two central relays held no longer fitted. Instances that were slower than `node_mbps` stayed active at a target of 0. An instance that was booting at a restore counted as booting for 60 s, though it could not enrol.

**Cause:** The first instance limited each central relay to the viewers that it could hold itself. Only the order, and not the scale-in, checked whether instances lower the capacity. Any listed instance without a record counted as booting.

**Fix:** Without edges, cloud relays lower the central relays' limits by no more than they add. Draining a partial order instead was rejected: the next launch would repeat the loss. Scale-in applies the order's check. A launched instance without a record counts as booting for only 10 s.

**Cost:** Until enough instances run, the reserve covers a central relay no better than it does without any.

**Tests:** `TestSmallInstancesDoNotLowerTheCapacityOfCentralRelays`, `TestInstancesThatLowerTheCapacityAreDrained`, `TestInstanceWithoutRecordDoesNotDelayItsReplacement`; `directory/partial-order-lowers-capacity.py`.
