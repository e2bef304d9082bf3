# A surge filled small edges at the highest rendition before their first tick

**Found by:** `TestHotStreamSurvivesItsTranscoderOnFullEdges`, in one of two runs of CI.

**How it showed:** Of 310 viewers that accept a lower rendition, 51 got 720p, one 360p, and the rest were queued. Three runs that passed had 40 to 101 at 360p.

**Cause:** A relay measures the growth of demand every 250 ms. The test's surge fills its edges in about 200 ms, so the phase of the tick decided how many started low.

**Fix:** A newcomer also starts low if the arrivals since the latest tick exceed chance, and as many again would not fit. Four runs then had 79 to 118 at 360p.

That rule first applied only if no growth had been measured, so one newcomer in each earlier tick turned it off. It now counts the arrivals beyond the measured growth.

**Tests:** `TestSurgeThatWouldFillARelayWithinOneTickStartsLow` and `TestSurgeStartsLowWithinOneTickAfterMildGrowth`. The video test is unchanged.
