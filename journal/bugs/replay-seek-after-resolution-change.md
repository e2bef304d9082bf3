# A seek in a saved show gave corrupt pictures

**Found by** a model testing HLS and replay.

**How it showed.** After a change of resolution, `ffmpeg -ss` decoded 0 of 153 pictures right.

**Cause.** The parameter sets were inserted only at the first keyframe after the change.

**Fix.** If any epoch changes the codec parameters, every keyframe of the file carries its own. That includes those before the change, which a decoder reaches by seeking back.

**Cost.** Some tens of bytes per keyframe, in such files only.

**Tests.** `TestEachKeyframeHasItsParameterSetsIfTheyChange` failed on the earlier code and passes. `hls/replay-seek-after-resolution-change.py`.
