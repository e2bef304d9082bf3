# The player hung after being offline, through hls.js

**Found by** a model testing the browser player.

**How it showed.** With keyframes every 10 s, 4 to 6 of 8 viewers had no picture 45 s after their link returned.

**Cause.** A resumed session's first playlist can lack a keyframe. The player then started at a gap, from which hls.js loads nothing and reports nothing.

**Fix.** A start waits for a keyframe, as a change of rendition does. A watchdog restarts any playback that stands still while the playlist advances by ten segments; a timeout by the clock would have cleared the picture in every long outage. A restart keeps a viewer's pause.

**Cost.** None measured.

**Tests.** `web/test/hlsviewer.test.mjs`: "playback waits for a keyframe…" and "playback restarts…" failed on the earlier code and pass. `player/hls-hangs-after-offline.mjs`.
