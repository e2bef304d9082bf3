# A late resume got no end, or the next show

**Found by:** a model testing outages, and one testing the player.

**How it showed:** 40 s after the end every resume got 503. After the next show had begun, it got that show.

**Cause:** The halls forgot a stream after 30 s, and a resume was admitted to whatever was on air.

**Fix:** A subscription to an unknown stream makes a hall read its last stored end. A broadcast without an end marker counts as expired only once the hall has run for 60 s. A resume or session of an earlier show gets the end, with a gap up to the next show. A viewer's ticket lasts 15 minutes, since it may be 5 old at a disconnect.

**Cost:** An index read for each such subscription, two at a time. A resume whose recording is deleted still gets 503.

**Tests:** `TestSubscriberLearnsOfAStoredEnd`, `TestResumeDoesNotEnterTheNextShow`, `TestEndOfAShow`; `outages/late-resume-gets-no-end.py`, `player/previous-shows-card-stays.mjs` and `player/end-while-offline-with-expired-token.mjs`, 3 of 3 each.
