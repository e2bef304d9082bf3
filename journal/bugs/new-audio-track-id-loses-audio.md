# Audio after a new moov box was dropped and confirmed

**Found by:** a model testing clients and connectors.

**How it showed:** A POST continued with one more rendition, so its audio track had ID 3 instead of 2. It got 204, and 189 of 189 audio frames were missing.

**Cause:** The reader passed track IDs on, and the packager binds each track to its first ID. It ignored another audio ID as a second audio track,
and took another video ID for a further rendition.

**Fix:** The reader maps the tracks of each `moov` box to the earlier ones of their kind: by configuration, then by ID, then in order.

**Cost:** None measured.

**Tests:** `TestTracksOfANewMovieMayHaveOtherIDs`, `ingest/new-audio-track-id-loses-audio.py`.
