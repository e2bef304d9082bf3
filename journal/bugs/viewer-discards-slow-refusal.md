# The Go viewer discarded a refusal during its backoff

**Found by:** a model testing the clients.

**How it showed:** At a round trip of 100 ms it retried after 0.25 s without its ticket.

**Cause:** A round ended 250 ms after its last attempt began, and later refusals were ignored.

**Fix:** A round waits four round trips for its last attempt. A later refusal replaces the backoff, unless an admitted viewer has fallbacks to try.

**Cost:** Not measured.

**Tests:** `TestRefusalDuringTheBackoffKeepsItsHintAndTicket`, `TestRoundWaitsForTheHandshakesOfALongPath`. `history/viewer-discards-slow-refusal.py` failed before the fix, and passed 3 of 3 runs with it.
