# The change from parts to whole segments lost the picture

**Found by:** a model testing the fixes, as a lead.

**How it showed:** In `realtime` mode, a round trip of 250 ms froze the picture until the next keyframe.

**Cause:** hls.js loads the whole segment whose parts it has appended, also if it has all of them. Chromium takes the repeated frames for a discontinuity.

**Fix:** The player removes the frames that it has appended from that segment, after hls.js has read its times. The first attempt recognised the segment by `FRAG_BUFFERED`, and missed one of which only some parts were appended; the loader now records it.

**Cost:** The player wraps `appendBuffer` of hls.js's source buffer, and may append runs without a frame. Only Chromium was run.

**Tests:** `player/hls-loses-pictures-after-parts.mjs`, `web/test/boxes.test.mjs`.
