# A Go viewer whose resume was queued forgot its fallbacks

**Found by:** a model testing the clients.

**How it showed:** By reading, and in the unit test: it retried only its entry, which had failed.

**Cause:** A refusal with a ticket selects a newcomer's candidates.

**Fix:** The fallbacks follow the entries in every round. One relay's `queued` still ends a round, which limits the load on a full cluster.

**Cost:** Not measured.

**Tests:** `TestDisplacedViewerKeepsItsFallbacks`.
