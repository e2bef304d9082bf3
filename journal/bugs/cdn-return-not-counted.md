# A return from the CDN was not counted, and the stock players' CDN test timed out

**Found by:** a model that repeated the test.

**How it showed:** `TestRealTimeStockPlayers/CDN` failed 2 of 4 runs waiting for three returns. In the one that was traced, the relay had all three viewers, and `vokalo_hls_upgrades_total` was 2.

**Cause:** A return was counted where its first playlist reserves. A player that first requests a segment on the new pathway has its reservation by then.

**Fix:** It is counted at the session's first playlist.

**Cost:** None.

**Tests:** `TestReturnThatBeginsWithASegmentIsCounted` failed without the fix. With it, the stock players' test passed its return phase in 6 of 6 runs.
