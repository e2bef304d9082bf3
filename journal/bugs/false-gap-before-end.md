# Viewers that had missed nothing got a gap before the end

**Found by:** a model testing earlier fixes.

**How it showed:** Sellers ended and started their next show at once. Some viewers that had every segment got a gap up to the end of the epoch.

**Cause:** A relay publishes a new broadcast on the link's goroutine, and an end on the router's. The next show overtook the end, which was then ignored as that of a lower epoch, and with it the last sequence.

**Fix:** `BeginBroadcast` first publishes an end that the same source has sent before it.

**Cost:** One more status in each subscription to a source.

**Tests:** `TestNextBroadcastDoesNotOvertakeAnEnd` and `test/faults/history/false-gap-before-end.py` failed without the fix.
