# A hall that was restored from a backup took a revoked origin for its peer

**Found by:** a model testing the operator's tools.

**How it showed:** The backup predated the revocation, and the leader died as the hall started. The revoked origin copied later segments, and the hall answered `not_yet` for acked ones.

**Cause:** The backup has the cached view, with its trust and its peer. The hall used both before the directory had answered, and stayed caught up afterwards.

**Fix:** A hall neither dials nor serves another origin until the directory has activated it, or for 8 s. Without that limit, no hall could repair in an outage of the directory. If the directory's first view names another peer than the one compared with, the hall is no longer caught up.
In a longer outage the cached view still applies, as at any node that is cut off from the directory.

**Cost:** While the directory is down, a restarted hall starts its repair, backfills and replay 8 s later.

**Tests:** `TestOriginsAreRefusedUntilTheCachedViewTimesOut`. `test/faults/operator/restored-hall-trusts-revoked-origin.py` failed without the fix.
