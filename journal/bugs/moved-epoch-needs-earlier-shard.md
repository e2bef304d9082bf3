# An epoch on an added shard needed the earlier shard

**Found by** a model testing the operator's tools.

**How it showed.** With both halls of shard 0 down, the file of an epoch on shard 1 got 503.

**Cause.** One epoch was found through a listing of all lower ones.

**Fix.** A named epoch is looked up in its own shard only. A show and a listing still need the earlier shard, which may hold a part of them.

**Cost.** None.

**Tests.** `TestEpochNeedsOnlyItsOwnShard` failed on the earlier code and passes. `operator/moved-epoch-replay-needs-earlier-shard.py`.
