# The drain of a CDN's source dropped the renditions that the other source could not copy

**Found by:** a model testing the clients.

**How it showed:** The other source had capacity for three of five renditions. The draining one refused all five, and the viewers of two got no more segments. 547cd82 did the same.

**Cause:** The probe asked only for the highest pulled rendition.

**Fix:** It asks for each, and the relay hands the stream over only if all are served. Handing over single renditions was rejected by reading: a stream's playlists must come from one relay at a time.
A relay whose probes are inconclusive still takes one rendition's segment for proof.

**Cost:** One request a second for each pulled rendition of a draining source. The other source reserves those that fit for as long as it is probed.

**Tests:** `TestDrainingSourceServesUntilAnotherHasEveryRendition` and `test/faults/hls/cdn-drain-drops-lower-renditions.py` failed without the fix.
