# A proxy's JSON error ended a broadcast

**Found by:** a model testing ingest, by reading. It was shown by the unit test, not on real processes.

**How it showed:** Any refusal with an unknown `code` was final.

**Cause:** Only `queued` and `unavailable` were retried.

**Fix:** Only the four codes that the protocol calls final are.

**Cost:** None.

**Tests:** `TestProxyErrorDoesNotEndTheBroadcast`.
