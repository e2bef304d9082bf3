# A reconnecting seller lost its relay capacity to the queue

**Found by:** a model testing the core.

**How it showed:** With the relays full, a live seller that returned after 3 s with a new grant got `relays_full` until its show expired.

**Cause:** A relay took every request without a resume ticket for a newcomer. Only the halls knew that the stream was on air.

**Fix:** Origins report each broadcast's total bitrate, and the directory puts it in the grant. A request that declares no more has the priority of a resume at any gateway, and also passes `link_full`. Newcomers can still take the freed capacity, so sellers that return at once fit only as far as the failover reserves go.

**Cost:** One optional field in the heartbeat and one in the grant, which earlier releases ignore. Speed not measured.

**Tests:** `TestReturningSellerPassesTheQueue`. `test/faults/history/reconnecting-seller-loses-to-queue.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
