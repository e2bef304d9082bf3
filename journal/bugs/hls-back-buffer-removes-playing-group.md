# The player through hls.js removed the group of pictures that it was playing

**Found by:** a model fixing still pictures.

**How it showed:** With a keyframe every 20 s and no fault, a viewer decoded 30 of 120 frames.

**Cause:** hls.js was told to keep 10 s behind the position, and a removal extends to the next keyframe.

**Fix:** The player keeps the media back to the keyframe of the current frame. It first set `backBufferLength` for that, and now [removes media itself](hls-removal-stalls-parts.md).

**Cost:** The browser keeps up to a keyframe interval and a few seconds.

**Tests:** `player/hls-loses-pictures-after-parts.mjs`, also with `CONTROL=1`.
