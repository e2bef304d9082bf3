# An expired token can reopen a show that is off air

**Found by:** a model testing the fixes of reopenings.

**How it showed:** A broadcaster that had disconnected requested a grant every 15 s, and still attached after 75 s. Another ended its show while the directory was down, and got an epoch from the new leader, in 3 of 4 runs.

**Cause:** Since b4ff32f2, `checkOnAir` takes an open show that no origin reports to be the caller's. Each grant restarts the show's timeout, and a new leader has no reports yet.

**Fix:** The periodic requests no longer work, since 73d49196 refuses a reopening after a later grant. The end during an outage is open. b4ff32f2 stays, since without it a reopening in an outage of both halls ended the show and lost its backlog. Only the stream's latest broadcaster can do this, and an operator's end, a revocation and a deletion still stop it.

**Tests:** `storage/expired-token-reopens-ended-show.py`, an expected failure. With `TRIGGER=grants` it passes.
