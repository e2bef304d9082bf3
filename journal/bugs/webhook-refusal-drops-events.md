# A receiver that refused some requests lost events

**Found by:** a model testing the fixes. No release has it.

**How it showed:** One of a receiver's two backends answered 404 for 20 s. About 30 of 100 events were dropped within a second.

**Cause:** So that one refused event would hold up no other, it was dropped once it had been refused before and after an accepted one. That proves nothing about the event.

**Fix:** Such an event is retried alone for the usual 10 minutes, while later ones are delivered. The replicated cursor stays at it.

**Cost:** A leader that takes over meanwhile repeats the later events.

**Tests:** `TestIntermittentRefusalsLoseNothing`, `TestRefusedEventStaysQueuedUntilItIsGivenUp`.
