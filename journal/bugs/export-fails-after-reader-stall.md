# An export failed if its reader stalled

**Found by:** a model testing the operator's tools.

**How it showed:** The reader of `vokalo export` stalled for 40 s, and the command failed with part of the recording written.

**Cause:** The export was one request. While it waited for its output it read no heartbeats, and the link timed out after 20 s.

**Fix:** When a connection fails after it has delivered a result, the export continues from the next sequence on a new one.

**Cost:** None.

**Tests:** `test/faults/operator/export-fails-after-reader-stall.py` failed without the fix.
