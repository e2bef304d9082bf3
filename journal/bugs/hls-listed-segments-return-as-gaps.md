# After a partition of over 12 s, a holder listed a player's segments again as gaps

**Found by:** a model reviewing the fix of `hls-uris-change-after-partition.md`.

**How it showed:** The same playlist URL had gaps, with other URIs, under numbers that it had listed as segments.

**Cause:** The holder had removed the session. The new one's leading gaps reach back to 10 s before the cut, for players that come from another relay.

**Fix:** A relay remembers the highest number that it listed to each removed session, and begins the gaps after that. A blocking reload for a lower number shows that the last response was lost, and the gaps then begin there.
Keeping the session through the cut was rejected by reading: its window would cover the whole cut with filler, and diverge.

**Cost:** Two numbers of memory for each of the latest 131,072 to 262,144 removed sessions. A restart of the relay loses them.

**Tests:** `TestSessionThatReturnsAfterItsRemovalGetsNoGapForAListedSegment` and `test/faults/history/hls-uris-change-after-partition.py` with `CUT_DURATION=20` failed without the fix.
