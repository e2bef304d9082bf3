# A rotation left the old stream keys valid

**Found by:** a model testing the operator's tools.

**How it showed:** After all three steps in an upgraded cluster, a key that the old secret signed still published.

**Cause:** `retire` only omitted `ticket.key`, and a copy onto the node does not delete it.

**Fix:** `retire` adds a comment line to `grant.pub`, which every copy overwrites, and which voids `ticket.key`. The line also lets a completed `retire` be repeated. Binding the secret to its authority failed: the authorities of all releases look alike. A cluster that rotated under 547cd82 therefore needs `vokalo trust retire-stream-keys`.

**Cost:** None. Earlier releases ignore the line.

**Tests:** `TestRotationVoidsRemainingSharedSecret`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/rotation-keeps-shared-stream-keys.py`.
