# An end was lost at a gateway that had just been cut off from both halls

**Found by:** a model that read the fix of a lost end.

**How it showed:** The gateway closed the seller's connection in order, and the viewer had no end 10 s later. The broadcast expires after 30 s instead.

**Cause:** No hall confirmed a close, and the gateway notices a cut only after 550 ms.

**Fix:** The gateway holds the connection until a hall's heartbeats show that it has read the link past the end. That needs no new message, so it works with halls of 547cd82. Without a reachable hall it sends nothing, and the publisher resumes and repeats the end. It closes after 6 s in any case. The deterministic simulator's gateway still closes at once.

**Cost:** `Publisher.Close` takes 0.1 to 0.5 s longer. While both halls are down, it repeats its end for 5 s, or for as long as it waits for acknowledgements.

**Tests:** `TestEndIsRepeatedIfTheGatewayReachesNoHall` failed without the fix. `test/faults/outages/end-at-cut-off-gateway.py` passed 3 of 3.
