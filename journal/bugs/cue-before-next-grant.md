# The next show's first cue got 409 before that show had its grant

**Found by:** a model testing the clients.

**How it showed:** A stock encoder started right after an end, and a cue followed 0.4 s later. 4 or 5 of 6 were refused.

**Cause:** The cue was filed under the highest granted epoch, which had ended without the leader's knowledge, and was dropped with that show.

**Fix:** For 4 s a gateway reports each end record with its age. An unsent cue that was posted after it moves to the next show. Until then such a cue is withheld instead of dropped.

**Cost:** An optional field of the heartbeat. The report's transit time makes the end seem later, so a cue from within that time still gets 409, as does one behind a gateway of 547cd82.

**Tests:** `TestCueFromAfterTheEndEntersTheNextShow`; `hls/cue-before-next-grant-is-refused.py`, which fails without the fix.
