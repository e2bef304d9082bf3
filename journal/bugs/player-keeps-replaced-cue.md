# The player kept a replaced cue

**Found by** a model testing the browser player.

**How it showed.** After an encoder's reconnect a newcomer's card showed $1.20 for good, while the current cue said $12.00.

**Cause.** The new epoch carried both cues again. The player fired the one that it had not seen, and dropped the current one as known. This file covers the player's half.

**Fix.** A known cue is a repeat only if it is the latest, or lies in media that was appended again. Comparing only with the latest cue would have fired old cues at each rewind to a keyframe. The end of a show clears the known cues and `player.cue`.

**Cost.** None.

**Tests.** `web/test/cues.test.mjs`: "a corrected cue…" and "the next show may repeat…" failed on the earlier code and pass. `player/replaced-cue-returns.mjs`.
