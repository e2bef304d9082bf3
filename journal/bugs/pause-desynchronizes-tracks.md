# A pause of both tracks of an MP4 left them out of sync

**Found by:** a model testing the ingest fixes.

**How it showed:** After a pause among the first four pictures, or in a slideshow, the video stayed behind the audio by the length of the pause.

**Cause:** `followJump` removed the pause from the audio, but a long picture always kept its own shift.

**Fix:** After a long picture of an MP4, the video adopts the shift that removed the pause, unless that would move it back.

**Cost:** Not measured.

**Tests:** `TestPauseOfBothTracksOfAnMP4KeepsThemInSync`; `ingest/pause-desynchronizes-tracks.py`, also with `TRIGGER=slides`, 3 of 3 each.
