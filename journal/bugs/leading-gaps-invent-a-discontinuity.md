# Leading gaps had a discontinuity at a broadcaster's upgrade

**Found by:** a model testing the fixes.

**How it showed:** A broadcast that had started with its lowest rendition got its whole ladder. A holder without a playlist then listed its leading gaps with a lower discontinuity number than the other holder's segments.

**Cause:** The [fix for leading gaps](leading-gaps-hide-a-discontinuity.md) took every change of ladder for a new timeline. A broadcaster that adds or drops its higher renditions keeps its timeline. No release had this.

**Fix:** A change of ladder counts only if neither ladder begins with the other.

**Cost:** A reconnect that only adds or drops higher renditions, after an earlier reopening on one timeline, is among the open cases of that fix.

**Tests:** `TestLeadingGapsHaveTheDiscontinuityNumbersOfTheirEpochs` failed without the fix. `hls/leading-gaps-invent-a-discontinuity.py` shows it on a cluster.
