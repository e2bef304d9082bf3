# The replacements of a large silent fleet were ordered 5 s late

**Found by:** a run of `directory/silent-instances-count-as-booting.py`, which could not start: 8 s after 12 of 28 relays had died, nothing was ordered.

**How it showed:** Only on busy cores. The owned relays then report less capacity, so the sale gets 12 to 28 instances instead of 5. On such cores, 6 of 12 runs ordered nothing within 8 s, with and without this release's latest fixes.

**Cause:** The planner took the silence of over a quarter of all relays for its own isolation and waited 5 s, although every owned relay reported.

**Fix:** Silent rented instances no longer delay scaling out. Scaling in still needs complete reports.

**Cost:** A cut of 3 to 8 s between the site and the provider now orders replacements, which are cancelled afterwards.

**Tests:** `TestSilentFleetIsReplacedAtOnceWhileOwnedRelaysReport`.
