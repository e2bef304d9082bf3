# HLS omitted a show's last segment if it was under 100 ms

**Found by:** a model listing the promises.

**How it showed:** A clip of 9.07 s ended at 9.02 s in hls.js, with no mark.

**Cause:** It was left out because hls.js does not end at a segment that has only an audio frame.

**Fix:** Such a segment is listed if it has a picture, as lasting 0.3 s; hls.js and Chromium's own player then played to 9.11 s and ended. One with only audio is left out, and marked by an `EXT-X-DATERANGE`, with which hls.js, Chromium and ffmpeg ended normally. Filler after it was rejected: most clips would end on an earlier keyframe. Listed as lasting 0.3 s, hls.js stalled with `bufferAppendNoProgress` in 2 of 2 runs. A last segment with `EXT-X-GAP` stalled it too, in 2 of 2.

**Cost:** The last `EXTINF` is up to 0.3 s too long.

**Tests:** `TestEndListsAShortSegmentThatHasAPicture`. `TestEndMarksSegmentOfOneAudioFrame` expected no mark, and failed without the fix.
