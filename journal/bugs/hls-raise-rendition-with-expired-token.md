# An HLS viewer whose token had expired could not select a higher rendition

**Found by:** a model reviewing the fix of `player-rendition-change-ends-session.md`.

**How it showed:** The join got 401, and the session listed only the renditions up to the one that it had joined with.

**Cause:** The highest rendition is part of the signed ticket.

**Fix:** A session's `index.m3u8?rendition=` signs a ticket for the higher rendition, if a newcomer would be admitted for it at once. That ticket has the old one's ID and time, so repeating the request gives the same session.
An ordinary join was rejected, since it would turn a session's URL into a play token. So was an upgrade, since a viewer could join low and take the failover reserve.

**Cost:** The old ticket stays valid, so one join can hold a session for each rendition of an epoch. The old reservation lasts for up to 4 s beside the new one, as after a join.

**Tests:** `test/faults/access/hls-raise-rendition-with-expired-token.py` and `TestSessionRisesOnlyAsANewcomerAndOnlyOnce` failed without the fix.
