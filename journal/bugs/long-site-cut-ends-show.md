# A cut of the site of over 2 minutes ended a show that continued

**Found by:** the list of known bugs.

**How it showed:** In a cut of 140 s the webhooks were `started, unhealthy, ended, started` for one show.

**Cause:** A silent gateway held the window back for 90 s, after which a broadcaster would have left it for another. In a cut of the site there is no other.

**Fix:** While no edge or cloud relay is heard, the window of such a gateway's shows does not run, for up to an hour.

**Cost:** The leader cannot tell that cut from a freeze or power loss of a cluster's only edge. If its seller never returns, `stream.ended` then comes after an hour, or when the edge restarts or is removed. A longer cut still ends the show.

**Tests:** `TestShowOutlastsALongCutOfTheSite` and `directory/site-cut-ends-show.py CUT_SECONDS=140`. The two tests of the limit of 90 s now have a second edge that keeps reporting.
