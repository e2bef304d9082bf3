# In a directory outage, a restored hall trusted the revoked peer of its cached view

**Found by:** a model testing the fixes of storage, as a lead.

**How it showed:** A hall was restored from a backup that predated its peer's revocation, with every replica down. After 8 s it answered `not_yet` for 3 acked segments, and the revoked origin copied 13 later ones.

**Cause:** After 8 s the cached view applied without any evidence, and a comparison with its peer counted as proof of absence.

**Fix:** The real peer dials the hall twice a second. If an origin other than the cached peer asks for repair in those 8 s, the hall waits for the directory. And until the directory has activated it, a hall answers `unknown` for what it lacks.
The first version also made such a hall's listing count as not caught up, so replay was refused once its peer stopped too; a model testing storage found that. The listing now names the compared peer, and a relay accepts it if its own view has that peer.
If the real peer is unreachable too, the hall still exchanges records with the cached one, like any node that is cut off from the directory during a revocation.

**Cost:** A hall that restarts in a directory outage does not answer `not_yet` until that ends, so replay of a recording with unstored segments needs its peer, as does any replay at a relay of 547cd82. One optional field in a listing. If a former peer that was never revoked still runs, repair waits for the directory too.

**Tests:** `test/faults/operator/restored-hall-trusts-revoked-origin.py` with `FAULT=outage` failed without the fix. `TestCachedViewIsNotTrustedOnceAnotherPeerHasConnected`. `operator/restarted-hall-refuses-replay-alone.py` and `TestOnlyThePresentPeerConfirmsACachedView` cover the listing.
