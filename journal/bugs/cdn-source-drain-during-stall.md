# The drain of a CDN's source did not finish if it began during a stall

**Found by:** a model testing the HLS fixes.

**How it showed:** A drain that began while the encoder was absent for 5 s had not finished after 40 s, although the second source was healthy.

**Cause:** The handoff was tried once, for 3 s in which no source could list a new segment.

**Fix:** A handoff that a stall overlapped is repeated once the stream has advanced for 3 s. A periodic retry was rejected, since each attempt interrupts the audience of a last source.

**Cost:** If the relay is the last source, its audience has one more interruption of 3 s after such a stall. Speed not measured.

**Tests:** `TestCDNHandoffIsRepeatedOnlyIfAStallOverlappedIt` failed without the fix. `test/faults/hls/cdn-source-drain-never-seals.py`.
