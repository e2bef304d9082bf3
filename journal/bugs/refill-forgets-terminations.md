# A replaced disk lacked the terminations that the directory had pruned

**Found by:** a model testing storage, as a lead.

**How it showed:** By reading: the directory keeps 1,024 terminations, and a hall that had its latest checkpoint never asked its peer for the rest.

**Cause:** A checkpoint was fetched only at a higher version, or for omitted deletions.

**Fix:** Each repair connection merges the peer's checkpoint once.

**Cost:** One checkpoint for each connection; not measured.

**Tests:** `TestSessionFetchesPrunedTerminationsAtAnEqualVersion` failed without the fix. Not run on real processes.
