# A slide change after a repeated keyframe pauses a stream while the directory is down

**Found by:** a model testing the fixes of still pictures.

**How it showed:** An RTMP slideshow at half its token's bitrate stopped until the directory returned, in 2 of 15 combinations of period and keyframe size. 547cd82 ends this broadcast with a bitrate error.

**Cause:** `findKeyframeTime` lets a repeated keyframe fill the whole burst. The encoder's next keyframe then needs another epoch.

**Fix:** Open, and not attempted yet. While no further burst is available, the packager could leave room for one keyframe of the encoder.

**Tests:** `ingest/slide-change-without-directory.py`, an expected failure.
