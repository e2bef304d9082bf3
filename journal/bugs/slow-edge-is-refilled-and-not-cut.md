# An edge whose link stays slow is refilled, and not cut again (open)

**Found by:** a model testing the fixes.

**How it showed:** An edge's link fell from 100 to 20 Mbit/s. The first cut worked. After 40 to 75 s, viewers were moved back to it, and missed 121 to 301 segments in 4 of 4 runs. 547cd82 missed 67. Only a queue in the sender's own shaping was tried.

**Cause:** By reading: a probe restores the full rate, and balance refills the edge. A second cut needs most paths to be impaired, but each connection is compared with its own usual delay, which new ones learn on the full link.

**Fix:** None was tried yet.

**Cost:** None.

**Tests:** `test/faults/history/slow-edge-is-refilled-and-not-cut.py`, an expected failure.
