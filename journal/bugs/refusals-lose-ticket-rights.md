# A long wait or a 404 cost a viewer its position

**Found by:** a model testing the core, as two leads from reading the code.

**How it showed:** In unit tests only. A queued resume's ticket expired after 15 minutes, which made it a newcomer. A 404 reset the time that a viewer with a token had waited.

**Cause:** A resume's refusal returned the same ticket. The 404 issued a new one without reading the old one.

**Fix:** A refusal renews a resume ticket that is over 5 minutes old. The ticket of a 404 keeps the ID and the time waited, and adds nothing to it.

**Cost:** Not measured.

**Tests:** `TestQueuedResumeOutlastsItsFirstTicket`, `TestUnknownStreamKeepsThePositionInTheQueue`.
