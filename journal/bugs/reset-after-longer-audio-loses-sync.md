# Concatenated MP4 stayed out of sync after tracks of unequal length

**Found by:** a model testing clients and connectors.

**How it showed:** The first part's audio outlasted its video by 1 s. In the second part the audio was 1.03 s late, for good.

**Cause:** The track that jumped first continued where it had ended. That shift would have moved the other track back, so it took a shift of its own.
A track that the previous part lacked could also be placed in the past, if it came first.

**Fix:** The first sample after a new `moov` box decides whether the timestamps jump. If so, all tracks get one shift, which continues the longest track.
A jump without a new `moov` box is handled as before, since it may be the fault of one track's clock.

The first version compared a track that had no sample since the previous `moov` box with the other track. A model testing the fix repeated the box before
each fragment of one track, and 8 s were stored as 15.8 s. Now only a track that the previous box lacks is compared so.

**Cost:** The shorter track has a pause: silence, or a longer picture.

**Tests:** `TestNewMovieIsInSyncAfterTracksOfUnequalLength`, `ingest/reset-after-longer-audio-loses-sync.py`,
`TestMovieBoxBeforeEachFragmentOfOneTrackIsNoJump`, `ingest/repeated-moov-serializes-tracks.py`.
