# One slow viewer cut an idle relay's link rate

**Found by:** a model reading the code.

**How it showed:** Not seen on real processes. In a unit test, the samples of one late viewer cut the rate.

**Cause:** The 20 samples that a cut needs were collected over any time, and one viewer is all of an idle relay's paths.

**Fix:** A cut needs four viewers.

**Cost:** A slow link with fewer viewers is found only once more have joined. Late viewers are still moved one by one.

**Tests:** `TestOneSlowViewerDoesNotCutTheLinkRate` fails without the fix.
