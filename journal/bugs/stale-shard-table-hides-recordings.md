# A relay with a stale shard table hid recordings

**Found by** a model testing the operator's tools.

**How it showed.** An edge that was cut off from the directory during a growth answered `latest` with the previous show, and the new epoch with 404.

**Cause.** It asked only the shards of its cached view.

**Fix.** A listing names the stream's shards as the hall knows them, and the relay answers 503 if the request can concern one that it lacks.

**Cost.** One more field in a listing, which 547cd82 ignores.

**Tests.** `TestStaleShardTableHidesNoRecording` failed on the earlier code and passes. `operator/stale-shard-table-hides-recordings.py`.
