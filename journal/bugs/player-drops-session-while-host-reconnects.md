# The player discarded a valid HLS session while the host reconnected

**Found by** a model testing the browser player.

**How it showed.** A viewer whose token had expired got "Your link to this show has expired" during the show.

**Cause.** Three early failures dropped the session before the join that was to replace it.

**Fix.** The join is tried first, and the session is kept unless that succeeds or shows that the show is over.

**Cost.** None.

**Tests.** `web/test/hlsviewer.test.mjs`: "a session whose token has expired outlasts…" failed on the earlier code and passes. `player/hls-session-dropped-while-host-reconnects.mjs`.
