# hls.js lost the first keyframe interval after a reconnect with B-frames

**Found by:** a model testing the clients.

**How it showed:** With OBS's default keyframe interval, the browser player through hls.js froze for 8 s, and stock hls.js for 16 s. 547cd82 has it too.

**Cause:** The new connection's audio began 46 ms after its video. hls.js placed the video at the filler's last presentation time, which left a step of 0.14 s in the audio. Chromium met that step after the keyframe, took it for a discontinuity, and dropped video up to the next one.

**Fix:** The packager begins a connection with silence that starts no later than the video. For a timeline that begins within a connection, the browser player makes audio the first track; see [still pictures](still-picture-shifts-hls-timeline.md). Stock hls.js has no such protection there.

**Cost:** Up to one more audio frame before the first picture.

**Tests:** `TestFirstSegmentHasAudioBeforeItsKeyframe`, `player/hls-loses-pictures-after-reconnect.mjs`.
