# A video test raced with the forecast of demand

**Found by:** a run of `make test-video` on a busy machine. The test then failed 8 of 14 runs alone, and 2 of 4 on f8bfb62.

**How it showed:** `TestLoweredViewerIsUpgradedAtAKeyframe` timed out: ten viewers got the high rendition, and the next stayed queued.

**Cause:** All joins came within 200 ms, so within one tick, and no relay had measured a surge. The rest of each 12 Mbit/s link was then less than one typical viewer, which every newcomer needs, whatever its rendition.

**Fix:** The test's viewers join one tick apart; its assertions are unchanged. The rule stays, since cheap renditions would otherwise always overtake expensive ones, and it costs a relay at most one viewer's rate.

**Cost:** None.

**Tests:** That test.
