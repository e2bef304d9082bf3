# GStreamer's CDN playlist changed with the CDN's source

**Found by:** a model testing HLS.

**How it showed:** After a reconnect of the encoder, a change of source changed listed URIs, and timestamps fell by the length of the earlier epochs.

**Cause:** The shift was the sum of the discontinuities that one window had seen.

**Fix:** At a CDN, GStreamer's timestamps are capture times, which every relay reads from the segment. First tried: an hour for each discontinuity number. GStreamer 1.22 then showed no picture after the reconnect. With capture times it played through a reconnect and a killed source in one run; with 547cd82 it froze at the kill.

**Cost:** A new playlist name, `live-HASH-5.m3u8`, which viewers get once every owned relay reports that it serves it. The CDN pulls one more copy for such viewers from the show's start, and not only after a reconnect.

**Tests:** `TestEverySourceListsTheSameURIsForGStreamer` failed without the fix. `test/faults/hls/cdn-gstreamer-source-change.py`.
