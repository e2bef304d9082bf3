# `vokalo checkpoint` mishandled lost and added origins

**Found by:** a model testing the operator's tools, as leads.

**How it showed:** `--allow-missing` failed if `--origins` named the lost origin. By reading, origins of a shard that was not yet added hid a lost one, and the output was overwritten in place.

**Cause:** Any error was final, and every answering origin was counted.

**Fix:** With `--allow-missing`, an origin that accepts no connection is named and skipped. Only origins of the checkpoint's shards count. The file is replaced by a rename.

**Cost:** None.

**Tests:** `TestCheckpointCountsOnlyAnsweringOriginsOfAddedShards`. It calls new code, so it has no run without the fix. `operator/restore-counts-origin-of-requested-shard.py` passed 3 of 3.
