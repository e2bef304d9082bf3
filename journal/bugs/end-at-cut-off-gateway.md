# An end is lost at a gateway that has just been cut off from both halls

**Found by:** a model that read the fix of a lost end.

**How it showed:** The gateway closed the seller's connection in order, and the viewer had no end 10 s later. The broadcast expires after 30 s instead.

**Cause:** No hall confirms a close, and the gateway notices a cut only after 550 ms.

**Fix:** None yet, and none was tried. The gateway would have to hold the connection until a hall confirms. That needs a new link message, and while both halls are down each publisher would repeat its end for 5 s before its backfill.

**Cost:** None.

**Tests:** `test/faults/outages/end-at-cut-off-gateway.py`, an expected failure.
