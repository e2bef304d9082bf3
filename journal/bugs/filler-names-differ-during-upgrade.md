# Relays of two releases gave filler different names

**Found by:** a model testing the HLS fixes.

**How it showed:** At 29.97 frames/s, with the encoder absent, the CDN changed from a source of 547cd82 to an upgraded one. `f-SEQ-0-1000.m4s` became `f-SEQ-0-1001.m4s`, and stock hls.js stopped.

**Cause:** Filler lasts as long as the last segment, and 1 s in 547cd82.

**Fix:** Filler after a segment of up to 1.002 s lasts 1 s. A gate on `CDNHint.HasSharedTimeline` was rejected by reading: it counts only usable relays, so it changes at the moment of the failover.

After a longer segment the names still differed. The directory's hint now has a time, one minute after it last heard an owned relay of 547cd82, and at a CDN the filler after any segment captured before that lasts 1 s.
The capture time is the same at every relay, so upgraded sources agree with each other when the rule changes. A timer at each relay was rejected by reading: a relay that has just been upgraded has not seen the old one.

**Cost:** An optional field in load hints. Until that time, filler at a CDN can overtake the numbers of long segments, as in 547cd82. A new leader forgets the time once the last old relay is gone.

**Tests:** `TestFillerAtNTSCFrameRatesHasTheNominalDuration` failed without the fix. `test/faults/hls/cdn-filler-differs-during-upgrade.py`, which failed with `KEYFRAME_INTERVAL=33` before the hint.
