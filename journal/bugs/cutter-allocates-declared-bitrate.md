# A tiny chunk allocated a second of the declared bitrate

**Found by:** a model testing access control, as a lead.

**How it showed:** A chunk of 10 bytes at offset 0 allocated 4 MB for each rendition in both halls.

**Cause:** The buffer was sized by the declaration alone.

**Fix:** It is at most 64 times the first chunk.

**Cost:** A segment whose first chunk is under 1/64 of it grows its buffer; not measured.

**Tests:** `TestSmallChunkDoesNotAllocateTheDeclaredBitrate` failed without the fix.
