# A trimmed file was refused for a bitrate that it does not have

**Found by:** a model testing ingest.

**How it showed:** `ffmpeg -ss 7 -c copy` of a 300 kbit/s file was refused as 2,522 kbit/s.

**Cause:** The hidden pictures all passed in the first chunk.

**Fix:** Before the first edit they pass no faster than the token's bitrate, or 32 Mbit/s, allows.

**Cost:** Near the limit, viewers see the hidden pictures for longer.

**Tests:** `TestHiddenPicturesStayWithinTheBitrateLimit`; `ingest/trimmed-file-refused.py`, 3 of 3.
