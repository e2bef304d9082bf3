# An export at another shard answered "never acknowledged"

**Found by:** two models, testing storage and the operator's tools, as a lead.

**How it showed:** `vokalo export` printed `not_yet` for acked segments and exited with 0.

**Cause:** A read names only the hash of a stream, so the origin cannot tell its shard.

**Fix:** If the hall has nothing of the epoch, the command compares the origin's shard with its checkpoint's table, and fails with the right shard. Recordings on a wrong shard are still exported.

**Cost:** That case exits with 1. An origin of 547cd82 does not state its shard.

**Tests:** `test/faults/operator/export-at-other-shard.py` fails on 547cd82. With the fix, each script passed 3 of 3 runs.
