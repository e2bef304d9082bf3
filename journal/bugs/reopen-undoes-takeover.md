# A reopen could undo a takeover

**Found by:** a model testing ingest, by reading. It was shown by the unit test, not on real processes.

**How it showed:** An encoder whose publisher had no gateway opened a new epoch, without having learnt that it was superseded.

**Cause:** `Suspend` returns at once if nothing is unacknowledged.

**Fix:** A reopen first waits up to 3 s for the resume, and a declaration is not lowered while detached. A takeover between the suspension and the new grant still loses.

**Cost:** Up to 3 s more for a reopen without a gateway; its media is kept.

**Tests:** `TestReopenWaitsUntilADetachedPublisherLearnsOfATakeover`.
