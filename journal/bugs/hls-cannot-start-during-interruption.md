# A relay could not start a playlist or build filler during an interruption

**Found by:** models testing HLS, long outages and the operator's tools.

**How it showed:** While the encoder was away, a player that changed its variant, was moved for balance or was steered by a drain got 503 for listed filler, or no playlist. hls.js stopped for good.

**Cause:** Filler is built from the last segment, which no source sent once it was 4 s old. A playlist also took filler to exist in every rendition.

**Fix:** While a broadcast is interrupted, a request for the whole cache gets its last segments at any age. Only relays and HLS feeds are given them. A window that starts from them lists the filler that is overdue, so it agrees with the others. Filler whose segment a rendition lacks is a gap. Keeping sessions at their holder, as suggested, would not have helped after a kill.

**Cost:** Up to 5 s of one rendition on the link, once, as for a live stream. With a source of 547cd82 the bug remains, and an edge of 547cd82 can show a resuming native viewer the last of those segments late. Speed not measured.

**Tests:** `TestFillerIsListedOnlyInARenditionThatCanBuildIt` and `TestWindowThatStartsDuringAnInterruptionHasTheSameFiller` failed without the fix. `TestExpiredSegmentsOfAnInterruptedStreamReachOnlyThoseWhoAcceptThem`. In `test/faults`: `hls/variant-switch-during-filler.py`, `operator/hls-filler-missing-after-move.py` and `outages/hls-drain-during-interruption.py`.
