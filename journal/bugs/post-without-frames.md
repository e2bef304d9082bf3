# A POST without frames stayed open for ever

**Found by:** a model that fixed the same bug in RTMP, by reading. It was shown by the unit test.

**How it showed:** A request that trickled `free` boxes was never ended, and would block a drain.

**Cause:** Only silence had a timeout.

**Fix:** A request fails after 2 minutes without a sample.

**Cost:** A fragment must arrive within 2 minutes.

**Tests:** `TestPostThatGivesNoFrameTimesOut`.
