# A relay with a slow clock and no directory issued expired tickets

**Found by:** the list of known bugs.

**How it showed:** Other relays refused its tickets if it had started over 10 minutes behind.

**Cause:** Only the directory supplied the cluster's time.

**Fix:** A link's hello carries that time. A relay that is not synchronized advances to its source's time if it is over a minute behind.

**Cost:** An optional last field of the hello, which earlier releases ignore.

**Tests:** `TestUnsynchronizedTicketClockFollowsItsSource`. Seen failing without the fix. No run on real processes.
