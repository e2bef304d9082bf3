# Through hls.js, the player reports `connecting` without a measured freeze

**Found by:** `TestRealTimePlayback/relay_faults/hls`, which CI does not run.

**How it showed:** The states were `live`, `connecting`, `live`, while every phase had no stall and the limits on freezes held. It failed 2 of 2 runs on 9a32bc14 and 1 of 1 on 547cd82,
and passed 1 of 1 on d20cf33b. Other tests ran on the machine's other cores.

**Cause:** Not traced. The start, which precedes the first measurement, is the suspect.

**Fix:** None was attempted.

**Tests:** That test, which fails while the bug shows.
