# After a restore without a shard, its broadcasts were denied

**Found by:** a model testing the operator's tools, which saw it once. The lost ends were found by reading.

**How it showed:** `stream end` and `stream show` answered 404 for a listed broadcast, which continued when its shard returned. A show that had ended at that shard got no `stream.ended`.

**Cause:** The adoption ends once the origins that are alive have reported, and both answers relied on it.

**Fix:** In a restored directory, a stream without a record gets 503 until its own shard has reported. An origin that joins later still has its ended shows adopted. A model testing the fixes showed that a new grant for the stream prevented that; it no longer does while that grant's show has not begun.

**Cost:** A mistyped name gets 503 too while its shard has not reported.

**Tests:** `TestRestoredDirectoryDeniesNoStreamOfAMissingShard` and `TestShardThatMissedTheAdoptionEndsItsShows`. For the new grant, `TestNewGrantDoesNotHideTheShowOfAMissingShard` and `operator/reconnect-at-missing-shard-omits-end.py`. The 404 was not run on real processes.
