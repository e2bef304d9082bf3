# Open: the browser player's picture returns late after an encoder with B-frames is replaced

**Found by:** a model testing clients.

**How it showed:** An encoder with B-frames and 8 kHz audio was replaced by one without B-frames and with 48 kHz stereo. Over the viewer protocol the buffer was contiguous and the clock ran, but the picture
returned only at about the second keyframe. Equal settings never showed it, nor did hls.js. 547cd82 has it too.

**Cause:** Not confirmed. `SegmentBuffer` places the new timeline at the previous one's decode end, so the new keyframe may overlap reordered pictures that are presented later.

**Fix:** None was tried, for lack of time.

**Tests:** `player/native-loses-pictures-after-reconnect.mjs`, an expected failure.
