# Other bytes under a stored index were acknowledged

**Found by:** a model testing storage.

**How it showed:** After a resume and a stall, a repeat of segment 8 with other bytes was acked, and no hall held those bytes.

**Cause:** A segment that the gateway does not forward is queried by index. The halls' digests were compared only with each other.

**Fix:** `chunkLog.checkDigest` compares each hall's digest with that of the copy which the connection has carried.

**Cost:** One digest of 32 bytes per rendition for each report of a hall; the checksums existed. Not measured.

**Tests:** `TestSegmentIsAckedOnlyIfTheHallsStoreTheReceivedBytes`; `storage/other-bytes-in-burst-are-acked.py`, 3 of 3.
