# Four forms of H.264 were refused, discarded or undecodable

**Found by:** a model testing ingest.

**How it showed:** A new in-band PPS left later segments undecodable. A record without parameter sets was refused. Empty NAL units and 3-byte start codes discarded pictures with no error.

**Cause:** Only the SPS was compared; the record had to list one; a length of 0 ended the scan; only a 4-byte start code marked Annex B.

**Fix:** A changed PPS is repeated in later keyframes, since a new layout would cost an epoch at each change. An empty record is completed from the first frame. Empty units are removed. A 3-byte code counts after a frame that had start codes.

**Cost:** One more scan of each picture's NAL headers. Not measured.

**Tests:** `TestChangedPictureParameterSetIsRepeatedInLaterKeyframes`, `TestMP4WithParameterSetsOnlyInBand`, `TestEmptyUnitsAreRemoved`, `TestEmptySequenceHeaderAndShortStartCodes`; `ingest/h264-bitstream-variants.py`, 3 of 3 with all variants.
