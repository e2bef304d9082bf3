# Relays of two releases gave filler different names (partly fixed)

**Found by:** a model testing the HLS fixes.

**How it showed:** At 29.97 frames/s, with the encoder absent, the CDN changed from a source of 547cd82 to an upgraded one. `f-SEQ-0-1000.m4s` became `f-SEQ-0-1001.m4s`, and stock hls.js stopped.

**Cause:** Filler lasts as long as the last segment, and 1 s in 547cd82.

**Fix:** Filler after a segment of up to 1.002 s lasts 1 s. A gate on `CDNHint.HasSharedTimeline` was rejected by reading: it counts only usable relays, so it changes at the moment of the failover.

**Open:** The releases' names still differ after a longer segment, and after an abandoned segment with parts. It takes a change between relays of the two releases while that filler is listed. `cdn-filler-differs-during-upgrade.py KEYFRAME_INTERVAL=33` shows the first, and is expected to fail.
Keeping the old rule for a while after the last relay of 547cd82 was rejected by reading: a relay that has just been upgraded has not seen that relay, so upgraded ones would disagree with each other. The old rule also lets filler overtake the numbers.

**Cost:** Not measured.

**Tests:** `TestFillerAtNTSCFrameRatesHasTheNominalDuration` failed without the fix. `test/faults/hls/cdn-filler-differs-during-upgrade.py`.
