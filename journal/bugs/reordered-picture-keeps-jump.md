# A picture that was reordered across a jump kept the jump as its offset

**Found by:** a model testing the ingest fixes.

**How it showed:** After a jump of 30 s in an MP4 with B-frames, one or two pictures were shown 30 s late, in 5 of 8 inputs.

**Cause:** Presentation times jump a few pictures before decode times. `removePause` missed those pictures if a chunk had already taken them, or if their offset without the jump was not positive.

**Fix:** Such a picture stays queued until the decode times have advanced 0.5 s, and negative offsets are allowed for. Over RTMP, where offsets are limited to 10 s, it is shown after the latest other picture.

**Cost:** One chunk is up to 0.5 s later.

**Tests:** `TestJumpIsRemovedFromThePicturesThatAreReorderedAcrossIt`. None of the 8 inputs keeps an offset.
