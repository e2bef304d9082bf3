# Over HLS, a change of quality ended a session whose token had expired

**Found by** a model testing the browser player.

**How it showed.** `setRendition` ended in "Your link to this show has expired".

**Cause.** It discarded the session before the new join.

**Fix.** If the join is refused, the session is listed again with `?rendition=`, which leaves out the variants above that one.

**Cost.** One more query parameter. For a higher rendition, see `hls-raise-rendition-with-expired-token.md`.

**Tests.** `web/test/hlsviewer.test.mjs`: "a change of rendition keeps the session…" failed on the earlier code and passes. `player/hls-rendition-change-ends-session.mjs`.
