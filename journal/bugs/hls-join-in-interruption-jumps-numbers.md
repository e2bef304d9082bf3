# A playlist that began 3 to 4 s into an interruption jumped when the seller returned

**Found by:** a model testing the clients.

**How it showed:** 18 of 18 viewers got 410, and their numbers jumped by 8 or 9. 547cd82 did the same.

**Cause:** Filler began 4.5 s after the last segment's arrival, which for a cached segment is the join. It lagged by up to 4 s, and the new timeline then needed more short fillers than are allowed. A last segment that arrived late at a running playlist had the same effect.

**Fix:** A playlist that starts from the cache waits 1.4 s for a successor, and then dates its filler from the end of the capture. The limit of short fillers grows with the last segment's lateness.

**Cost:** Up to four more fillers of 0.3 s.

**Tests:** `TestSegmentThatArrivesLateBeforeAnInterruptionKeepsTheNumbers` and `test/faults/hls/join-in-interruption-jumps-numbers.py` failed without the fix.
