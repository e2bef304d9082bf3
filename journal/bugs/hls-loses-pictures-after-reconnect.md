# hls.js loses the first keyframe interval after a reconnect with B-frames (open)

**Found by:** a model testing the clients.

**How it showed:** With OBS's default keyframe interval, the browser player through hls.js froze for 8 s, and stock hls.js for 16 s. 547cd82 has it too.

**Cause:** By hls.js's log, the filler's audio ends 0.09 s before its listed end, and the new audio starts after the new video. Chromium probably detects the jump only after the keyframe, and drops video up to the next one.

**Fix:** None was tried yet.

**Cost:** None.

**Tests:** `test/faults/player/hls-loses-pictures-after-reconnect.mjs`, an expected failure.
