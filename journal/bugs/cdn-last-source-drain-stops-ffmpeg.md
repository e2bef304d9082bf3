# The drain of the CDN's last source ends ffmpeg (open)

**Found by:** a model testing the HLS fixes.

**How it showed:** The CDN answered 502 to every playlist request for 3 s, and ffmpeg exited.

**Cause:** A draining relay probes for another source by refusing playlists, and ffmpeg does not retry a reload.

**Fix:** None was attempted. Any refusal by the last source reaches a viewer, so the relay must learn the CDN's sources in another way. Without the probe, the last source would seal and lose its whole audience.

**Tests:** `test/faults/hls/cdn-last-source-drain-stops-ffmpeg.py` is expected to fail.
