# A paused hls.js viewer stayed `live` after the end

**Found by** a model testing the browser player.

**How it showed.** 30 s after the end its state was still `live`.

**Cause.** The end came only from the element's `ended` event, which a paused element never reaches.

**Fix.** The watchdog takes the end from the playlist while the element is held.

**Cost.** None.

**Tests.** `web/test/hlsviewer.test.mjs`: "a paused viewer reports the end" failed on the earlier code and passes. `player/hls-paused-viewer-misses-end.mjs`.
