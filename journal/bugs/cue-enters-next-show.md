# A show carried the previous show's cue

**Found by:** a model testing earlier fixes.

**How it showed:** A show with a cue ended, and the next started at once. Newcomers still got that cue 10 s later.

**Cause:** The directory offers the current cue to each new epoch until it commits the show's end. It learns of that end from the origins' reports, later than of the next epoch from its gateway.

**Fix:** A hall's answer to an open names the last epoch that ended a show. The gateway reports it with the new epoch, and the directory drops the cues that were sent up to that epoch. Waiting for the origins' reports would have delayed the cue after every reconnect.

**Cost:** One optional field in the open result and one in the gateway's report. The bug remains behind a gateway, or two halls, of 547cd82.

**Tests:** `TestOpenResultNamesTheEndedEpoch`, `TestCueOfAnEndedEpochIsNotOfferedAgain` and `test/faults/hls/cue-enters-next-show.py` failed without the fix.
