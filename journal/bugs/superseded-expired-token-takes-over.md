# A superseded broadcaster's expired token took the stream back

**Found by:** a model testing the fix in `expired-token-at-reopening.md`.

**How it showed:** After an election, or a restart of both halls, it got a grant and superseded the live seller.

**Cause:** Without an origin's report, the open show was taken to be the caller's unless a newer token had had a grant. The seller's token was not newer, and a clean takeover does not advance the show's epoch.

**Fix:** Without a report, the caller's previous grant must be the stream's latest.

**Cost:** If a later grant went unused, a reopening with an expired token waits for a report, and failed if none came: see [unused-grant-blocks-reopening.md](unused-grant-blocks-reopening.md).

**Tests:** `TestOpenShowReopensWithAnExpiredTokenWhileNoOriginReportsIt`; `storage/superseded-expired-token-takes-over.py`, also with `TRIGGER=leader`, which fails without the fix.
