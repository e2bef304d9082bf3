# A ladder of High and Baseline had no keyframe segment after its first

**Found by:** a model testing ingest.

**How it showed:** An HLS player waited 8.5 s for its first playlist.

**Cause:** All tracks are cut at one decode time, and that of a keyframe is earlier by the reordering delay in a track with B-frames.

**Fix:** At the start, each track is decoded earlier by a constant that aligns the first keyframes. A keyframe that rounding puts up to 2 ms before a cut is moved to it.

**Cost:** None measured.

**Tests:** `TestRenditionsWithAndWithoutReorderingShareTheirKeyframeSegments`; `ingest/mixed-profile-ladder.py`, 3 of 3.
