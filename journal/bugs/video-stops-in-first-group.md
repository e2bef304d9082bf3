# Video that stopped before its second keyframe was not continued

**Found by:** a model testing the clients.

**How it showed:** No picture followed for 12 s while audio continued, so browsers stalled.

**Cause:** `startFreeze` examines a keyframe only once, and took the first for examined before the first layout existed. A track with under four pictures was never taken for stopped either.

**Fix:** The keyframe is kept until it is examined. The minimum of four pictures is gone, since slow video now [loses nothing to a freeze](rtmp-still-picture.md).

**Cost:** The first picture of a slideshow over RTMP is repeated after 2 s.

**Tests:** `TestVideoThatStopsInItsFirstGroupIsContinued` failed without the fix.
