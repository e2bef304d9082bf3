# Filler took more numbers than the segments that it replaced

**Found by:** a model testing HLS. The other causes were found by reading.

**How it showed:** With one Low-Latency viewer at a relay, an encoder's stall of 4 s gave every HLS player there 410, changed listed URIs, and stopped hls.js for good.

**Cause:** An abandoned segment became filler of only its parts' length, so the rest of the hole took a second number. Likewise, filler took a number each second in a stream of longer segments, and a hole before a backlog could need more numbers than were free. A segment that arrived whole kept only the parts that had been listed.

**Fix:** Filler for an abandoned segment is what a relay without parts lists, and further parts of filler complete it. Filler lasts at least as long as the last segment. A backlog is listed from the first segment that keeps its number. A whole segment gets its remaining parts. Leaving a hole in the timestamps was rejected, since Chromium's own player stops at one. Tried and undone: 410 for a window that has a discontinuity number of its own. After a restore of the directory it stopped stock hls.js, which had played on before.

**Cost:** After a stall, one more keyframe interval can be replaced by filler. Speed not measured.

**Tests:** The first four tests of `internal/media/playlist/filler_test.go` failed without the fix. `TestAbandonedSegmentKeepsItsParts` expected the short filler, and expects the whole one. `test/faults/hls/stall-with-low-latency-viewer.py`.
