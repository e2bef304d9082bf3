# The player's replay failed at a segment without a picture

**Found by:** a model that read the player.

**How it showed:** `findStartTime` threw for a segment that has only sound. Replay calls it after each discontinuity and seek.

**Cause:** It read only the video track.

**Fix:** It falls back to the audio track, with that track's timescale. If a segment has no frame at all, the offset is set at the next one that has.

**Cost:** None.

**Tests:** `web/test/boxes.test.mjs` failed without the fix. Not run in a browser.
