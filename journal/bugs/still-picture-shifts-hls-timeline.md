# Open: a still picture with B-frames costs hls.js viewers further pictures

**Found by:** a model testing the clients.

**How it showed:** In 22 s of a file with a still picture of 4 s, a native viewer decoded 539 frames and one through hls.js 346, whose `getLatency()` then stayed at 10.4 s.

**Cause:** A picture from after the still one is decoded before it, so its segment spans 5 s of presentation time. hls.js takes the highest presentation time for the segment's end, and remaps the timestamps of the next.

**Fix:** None. Later decode times do not help: in 3 of 4 encodings with x264, such a picture preceded, in decode order, one from before the still picture. Other presentation times would show the wrong picture for 4 s, to every viewer and in the recording. A correction in the player was not tried.

**Cost:** None.

**Tests:** `player/hls-loses-pictures-after-still.mjs`, an expected failure.
