# Over HLS, a change of quality ended a session whose token had expired

**Found by** a model testing the browser player.

**How it showed.** `setRendition` ended in "Your link to this show has expired".

**Cause.** It discarded the session before the new join.

**Fix.** If the join is refused, the session is listed again with `?rendition=`, which leaves out the variants above that one.

**Cost.** One more query parameter. Without a valid token, a session cannot rise above the rendition that it joined with.

**Open.** `test/faults/access/hls-raise-rendition-with-expired-token.py` is expected to fail. The highest rendition is part of the signed URL, so raising it makes a second session. As a join, that would turn a session's URL into a play token for the whole show. As an upgrade, a viewer could join low and take the failover reserve. Both were rejected by reading.

**Tests.** `web/test/hlsviewer.test.mjs`: "a change of rendition keeps the session…" failed on the earlier code and passes. `player/hls-rendition-change-ends-session.mjs`.
