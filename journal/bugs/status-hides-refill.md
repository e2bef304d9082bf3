# The status showed no problem while a replaced origin was empty

**Found by:** a model testing the operator's tools.

**How it showed:** Both disks were replaced as `docs/guides/maintenance.md` says, each after `vokalo status` showed no problem. 99 of 120 acked segments were then in neither hall.

**Cause:** `origin_out_of_sync` had a hold time of 3 s. Nothing at all was listed for an origin that had not reached its peer, had not reported to a new leader, or whose latest report came from its previous process.

**Fix:** `origin_out_of_sync` and `replica_catching_up` are active at once, and cover those three cases and a replica that has not answered. An origin reports the fault `origin_incomplete` until it has caught up.
A hold time of 0 would have made an incident of every election, so the hold time still applies to incidents.

**Cost:** The status shows a warning for about a second after an election. One new fault kind, which older leaders ignore.

**Tests:** `TestCatchingUpIsActiveAtOnceAndStartsAfterItsHoldTime` and the new cases of `TestListProblems` failed without the fix. `test/faults/operator/status-hides-refill-of-replaced-origin.py`. With the fix, each script passed 3 of 3 runs.
