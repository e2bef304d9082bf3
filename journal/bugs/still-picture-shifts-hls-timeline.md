# A still picture cost hls.js viewers further pictures (open for stock hls.js)

**Found by:** a model testing the clients.

**How it showed:** In 22 s of a file with a still picture of 4 s, a native viewer decoded 539 frames and one through hls.js 346, whose `getLatency()` then stayed at 10.4 s.

**Cause:** hls.js places segments by the track that starts first in the first one that it loads, which is nearly always video. A still picture ends seconds beyond its segment. hls.js takes that for the segment's end, and remaps the timestamps of the next.

**Fix:** The browser player moves the first video frames of each timeline to just after the first audio frame in decode order, and keeps their presentation times. hls.js then follows the audio.

Stock hls.js follows the audio only if it starts at a connection's first segment. Later decode times do not help: in 3 of 4 encodings with x264, a picture from after the still one preceded one from before it. Other presentation times would show the wrong picture for 4 s. The packager could put the audio frame that spans a cut into the later segment. That was not built: it must either wait for the next frame, which delays fragmented input by a fragment, or end inputs with a segment of one frame, and replay drops audio that precedes a range.

**Cost:** None measured.

**Tests:** `player/hls-loses-pictures-after-still.mjs`, and `web/test/boxes.test.mjs`. `player/stock-hls-loses-pictures-after-still.mjs` is an expected failure.
