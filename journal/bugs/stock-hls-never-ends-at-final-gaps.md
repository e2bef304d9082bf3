# Open: stock hls.js does not end at a final playlist of gaps

**Found by:** a model checking the fix that lists those gaps.

**How it showed:** hls.js 1.7.4 reported `fragGap` about once a second, with no fatal error, and its element had not ended after 35 s. The browser player reports `ended`.

**Cause:** Probably that hls.js skips gaps only towards buffered media, and there is none.

**Fix:** None was tried. The relay has neither a picture nor an initialization segment from which to build filler.

**Cost:** None.

**Tests:** `player/stock-hls-never-ends-at-final-gaps.mjs`, an expected failure.
