# The scrubber never reached old records of an origin that restarts

**Found by:** a model testing storage, as a lead.

**How it showed:** By reading: at 2% of the ingress a pass takes weeks, and each process began at the newest record.

**Cause:** The position was only in memory.

**Fix:** The scrubber goes by log file, and records the last one in a marker.

**Cost:** One empty file, and a directory sync for each scrubbed log file; not measured.

**Tests:** `TestScrubContinuesAfterARestart`, which fails if the marker is not read. Not run on real processes, whose scrubber starts after an hour.
