# Through hls.js, the player dropped its first keyframe

**Found by:** `TestRealTimePhones/devices/hls_swipes`, which CI does not run.

**How it showed:** Motion followed a swipe after up to 1.98 s, against 0.40 s on 547cd82. It is a regression of f713312b.

**Cause:** `delayLeadingVideo` makes hls.js place a timeline by its audio. If that starts at the element's time 0, a keyframe that is presented just before the audio has a negative time,
and the browser drops video until the next one. Removing the call from the first timeline ended the delay. The relay's pacing of starts and the player's back buffer were suspected first, and removing either did not help.

**Fix:** At time 0 the video is left as it is if its keyframe is presented before the audio. Video with B-frames is presented later, and is still delayed.

**Cost:** Such a timeline is placed by its video, as in 547cd82.

**Tests:** `TestRealTimePhones/devices/hls_swipes`, and the test of time 0 in `web/test/boxes.test.mjs`.
