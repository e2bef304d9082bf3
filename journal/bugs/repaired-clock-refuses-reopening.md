# A repaired clock still refused reopenings with an expired token

**Found by:** a model testing wrong clocks.

**How it showed:** The cluster's first relay had started an hour fast. After its repair and removal, every reopening with an expired token got 401.

**Cause:** The ticket clock keeps that lead on purpose. A gateway compares a grant's extension with it, and the leader dated the extension by its wall clock.

**Fix:** The leader dates it by the later of the two.

**Cost:** None.

**Tests:** `TestExtensionFollowsATicketClockThatIsAhead`, `storage/repaired-clock-refuses-reopening.py`.
