# A part that arrived late lost the picture

**Found by:** `player/hls-loses-pictures-after-parts.mjs`, which failed once on an overloaded machine. With six clusters and browsers on three cores, a shortened copy failed 5 of 12 runs.

**How it showed:** In `realtime` mode through hls.js, the picture froze until the next keyframe.

**Cause:** There were two.

- The first segment's parts took so long that the playlist stopped listing them. The session knew only the latest playlist's URLs, so the next part failed, and hls.js started again at the live edge, without a keyframe.
- The player gave parts up while a segment's first part was loading. hls.js discarded that part and loaded the previous segment whole. The [filter of repeated frames](hls-loses-pictures-after-parts.md) remembered only the later segment.

**Fix:** The session keeps a part's URL while its segment is listed, and the filter remembers both segments. Loading the first segment whole, instead of keeping the URLs, was tried: 6 of 12 runs failed, under a higher load.

**Cost:** About 40 more URLs for each playlist. After a slow start the player takes whole segments more often, probably since it no longer skips to the live edge.
With six clusters on three busy cores, `TestLoadGeneratorConnectsLikeChromium/hls_low_latency` failed 4 of 5 runs, 3 of them by its request rates, and 1 of 6 before, none by them. Not counting the first loads against parts did not help.

**Tests:** `web/test/hlssession.test.mjs` and `web/test/boxes.test.mjs` each have a test that failed without the fix. `player/hls-loses-pictures-at-late-part.mjs` shows the first cause. The second was seen in one trace of a browser; delaying chosen parts did not repeat it.
