# Consecutive revocations made relays refuse each other's tickets

**Found by:** a model testing the operator's tools.

**How it showed:** For about 2 s, resumes with fresh tickets got 401.

**Cause:** An edge skipped generations with which a central relay signed.

**Fix:** The reply adds the generations since the relay's view, which it accepts for the usual overlap.

**Cost:** Optional fields of the heartbeat and its reply.

**Tests:** `TestRelayAcceptsSkippedTicketKeyDuringTheOverlap`. It calls new code, so it has no run without the fix. Scripts, each passing 3 of 3: `operator/consecutive-revocations-refuse-new-tickets.py`.
