# An unused grant ended a show at a reopening with an expired token

**Found by:** a model testing the clients.

**How it showed:** A stream had a grant that was never attached. Its encoder's token expired, and the encoder changed its resolution while both halls restarted. The show ended.

**Cause:** Restarted halls do not report a suspended epoch. Since 73d49196, `checkOnAir` then required the caller's epoch to be the last one granted, not the last one attached.

**Fix:** The halls' [answer about a stored end](end-lost-at-restart-of-halls.md) also has their highest epoch. The caller may reopen if both have answered, and neither has a later one. One answer is not enough, since that hall may have missed a takeover. This applies for 30 s after a hall returns: without that bound, periodic requests [would keep a show open](expired-token-reopens-ended-show.md) again.

**Cost:** After an unused grant, such a reopening waits until both halls are back. It fails if one stays down for the show's window.

**Tests:** `TestUnusedGrantDoesNotPreventAReopeningWithAnExpiredToken`, `ingest/unused-grant-blocks-reopening.py`.
