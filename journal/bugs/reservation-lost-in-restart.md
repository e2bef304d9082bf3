# A returning seller was queued by a full hall that had restarted

**Found by:** the project's list of known limits.

**How it showed:** A full hall that had restarted since a seller's interruption refused her next epoch as a newcomer's.

**Cause:** Reservations are in memory.

**Fix:** For the grace period after a start, a hall admits an epoch that continues a stored, unended show up to the share for takeovers. Storing reservations would not have covered a replaced disk.

**Cost:** The hall can reach 90% of its ingress in that time. Above that she is still queued.

**Tests:** `TestFullHallAdmitsASellerWhoseReservationItLostInARestart` failed without the fix. Not run on real processes.
