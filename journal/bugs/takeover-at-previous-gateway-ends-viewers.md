# A replaced broadcaster ended the show of a takeover

**Found by:** a model testing earlier fixes.

**How it showed:** A takeover with another ladder came through a gateway of 547cd82. The replaced seller ended before the takeover's first chunk, and the viewers got the end.

**Cause:** A hall keeps such a takeover on standby until the gateway confirms it, which that release does only with a chunk. The earlier epoch was not fenced meanwhile.

**Fix:** The hall defers an end while a takeover is on standby. It applies the end if the takeover is withdrawn, and drops it if the takeover goes on air.

**Cost:** The end comes later by the time on standby. A hall that restarts in that time forgets it, and the broadcast expires instead.

**Tests:** `TestEndWaitsForATakeoverOnStandby` and `test/faults/history/takeover-at-previous-gateway-ends-viewers.py` failed without the fix.
