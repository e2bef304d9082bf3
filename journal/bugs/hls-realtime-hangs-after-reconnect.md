# Through hls.js, the picture stopped for a minute after an encoder's reconnect

**Found by:** a model testing the clients.

**How it showed:** In `realtime` mode, with B-frames and a keyframe every 250 frames, the state stayed `connecting` for over 60 s.

**Cause:** With nothing buffered at its position, hls.js seeks to the live position every 9 s. The watchdog took each seek for progress, and so never restarted playback.

**Fix:** A change of position counts only while the element has a frame there.

**Cost:** None.

**Tests:** "playback restarts if only seeks…" in `web/test/hlsviewer.test.mjs` and `test/faults/player/hls-realtime-hangs-after-reconnect.mjs` failed without the fix.
