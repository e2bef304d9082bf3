# A site cut of 45 s ended the viewers of a running broadcast

**Found by:** a model testing outages.

**How it showed:** They got the end record when the link returned, and the epoch then continued.

**Cause:** The halls expired the broadcast during the cut, and edges reconnected before the broadcaster. A relay's own grace period likewise ran while both halls were down.

**Fix:** A relay that was cut off withholds an expiry for as long as the cut, at most 30 s, and its own period restarts with the halls. Stopping the halls' clock was rejected: they cannot tell a cut from dead edges.

**Cost:** After a cut, the end of a broadcast that has really expired comes up to 30 s later. The webhook still reports a timeout, and then the same show's start.

**Tests:** `TestExpiryDuringACutWaitsForTheBroadcaster`, `TestGraceOfAForgottenBroadcastRestartsWithItsHalls`; `outages/long-site-cut-ends-viewers.py` and `long-site-cut-ends-hls.py`, 3 of 3 each.
