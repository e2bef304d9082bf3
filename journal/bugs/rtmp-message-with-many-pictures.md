# One RTMP message of 8 MB took 700 MiB

**Found by:** a model testing access and bad input.

**How it showed:** The message had 1.6 million pictures of 5 bytes.

**Cause:** All were queued before the limit was checked. ADTS frames and multitrack packets had the same loop.

**Fix:** The loops stop at 4,096.

**Cost:** The message takes 17 to 18 MiB.

**Tests:** `TestPicturesOfOneSampleAreBounded`, `TestInputOfAPublisherIsBounded`; `access/rtmp-message-with-many-pictures.py`, 3 of 3.
