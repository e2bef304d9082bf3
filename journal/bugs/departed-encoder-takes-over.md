# An encoder connection that had closed superseded the live one

**Found by:** a model testing the directory.

**How it showed:** An encoder was stopped at a relay that could not reach the directory, and started at another. The first relay then opened a higher epoch, and ended the show.

**Cause:** After a clean end of the input, the relay asked for a grant for another 10 s.

**Fix:** Once the sender has left, an epoch without a grant is given up after 0.5 s, before the next connection can have a segment. One that is queued has its grant, and so a lower epoch. A POST whose client waits for the answer has not left.

**Cost:** The media of an encoder that leaves while the directory is unreachable, and that has no epoch for it, is not stored.

**Tests:** `TestDepartedEncoderOpensNoEpoch`; `directory/departed-encoder-takes-over.py`, 3 of 3.
