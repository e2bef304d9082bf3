# A failed transcoder's ladder stayed on air without pictures

**Found by:** a model testing outages.

**How it showed:** 50 s after ffmpeg had failed, 48 viewers still got only audio, and the health was `ok`.

**Cause:** The removal waited until the audience fitted at the source's bitrate, and a problem was reported only for a ladder that was off the air.

**Fix:** The removal is a withdrawal, which an origin admits if it only omits renditions. The problem is reported at once. Suspending and reopening needs no new field, but the limit on fan-out could then queue a stream that is already off the air.

**Cost:** The parameter `withdraw=1`, and an optional last field of `Open`, which an older origin ignores. Viewers that do not fit are queued: 31 of 48 in the script.

**Tests:** `TestWithdrawalNeedsNoHeadroomUnlessItRaisesABitrate`; `outages/failed-transcoder-leaves-no-picture.py`, 3 of 3.
