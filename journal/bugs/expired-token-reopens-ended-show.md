# An expired token could reopen a show that is off air

**Found by:** a model testing the fixes of reopenings.

**How it showed:** A broadcaster that had disconnected requested a grant every 15 s, and still attached after 75 s. Another ended its show while the directory was down, and got an epoch from the new leader, in 3 of 4 runs.

**Cause:** Since b4ff32f2, `checkOnAir` takes an open show that no origin reports to be the caller's. Each grant restarts the show's timeout, and a new leader has no reports yet.

**Fix:** The periodic requests no longer work, since 73d49196 refuses a reopening after a later grant. `checkOnAir` now also refuses an epoch that an origin reports as ended. Without a report of the epoch, it waits until each origin of the shard that is alive has [looked up the stored end](end-lost-at-restart-of-halls.md), so the length of the outage does not matter. It does not wait for origins that are down, since a reopening in an outage of both halls would then lose its backlog.

**Second fix:** An end that only halls which are down know of cannot be seen, so the token still got a grant, and refusing that loses media. The directory need not decide it: nothing is stored until a hall is back. A grant for an expired token now names the epoch that it continues, and a hall refuses it if that epoch or a later one has ended. A further grant inherits that epoch, or two requests would evade the check. This also covers the 2 s before a running hall reports an end. Having gateways report ends was rejected, since they would have to repeat them for the whole outage, to every new leader.

**Cost:** With an expired token, a reopening just after a restart of the halls can wait about 3 s longer.

**Tests:** `TestExpiredTokenDoesNotReopenAShowWhoseEndIsStored`, `TestNewLeaderAwaitsTheStoredEndOfEachHall`, `TestGrantsForAnExpiredTokenNameTheEpochThatTheyContinue`, `TestEndFencesTheGrantOfAnExpiredToken`, `storage/expired-token-reopens-ended-show.py`, also with `TRIGGER=halls`.
