# The outage of another shard delayed every stream's end

**Found by:** a model testing earlier fixes.

**How it showed:** While both halls of another shard were down, viewers had no end record 45 s after their broadcaster had disconnected.

**Cause:** A relay withholds an expiry after an outage of the halls, and kept one outage for all shards.

**Fix:** It keeps one for each shard, and applies those that store the stream's epoch or would store its next one.

**Cost:** None.

**Tests:** `TestOutageOfAnotherShardDelaysNoExpiry` and `test/faults/history/other-shard-outage-delays-end.py` failed without the fix.
