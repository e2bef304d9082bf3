# An edge whose link stayed slow was refilled, and not cut again

**Found by:** a model testing the fixes.

**How it showed:** An edge's link fell from 100 to 20 Mbit/s. The first cut worked. After 40 to 75 s, viewers were moved back to it, and missed 121 to 301 segments in 4 of 4 runs. 547cd82 missed 67.

**Cause:** A minute after a cut, probes were ignored, in case their baseline was out of date, and balance refilled the edge. A link that fills gradually then has a standing queue:
in a trace, lateness stayed at half a segment without growing, below both criteria for a cut. The first guess, that new connections learn the full link's delay as usual, was wrong: 80% of the paths counted as impaired.

**Fix:** Once a minute, a round at the reserved rate measures the baseline again, and probes keep holding the rate. A standing queue is a third criterion: lateness of 30%, and deliveries that take 0.6 s longer than the baseline.
Lateness counts only connections that make progress, so a crowd that vanishes does not meet it.

**Cost:** During that round, writes are spread over up to 0.9 s, as on a full link. An edge that is left with under three viewers still returns to its full rate, and is cut again as it refills.

**Tests:** `TestLinkThatStaysSlowIsNotOverloadedAgain`, `TestStandingQueueThatGrewSlowlyCutsTheLink` and `test/faults/history/slow-edge-is-refilled-and-not-cut.py`.
