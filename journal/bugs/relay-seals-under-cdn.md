# The CDN's last source sealed under its audience

**Found by:** a model testing HLS, as a lead.

**How it showed:** A relay sealed 1 s into a drain while the CDN pulled from it.

**Cause:** A draining relay refused every pull and did not count the CDN as a client, on the assumption that it has another source.

**Fix:** The relay refuses playlists for 3 s. A pull of a segment that it has not listed proves another source. Without one it serves again and does not seal.

**Cost:** The drain of a source takes a few seconds more. The last source's audience gets no playlist for 3 s at each attempt.

**Tests:** `TestDrainingRelayServesTheCDNUntilItHasAnotherSource` failed without the fix. `test/faults/hls/cdn-last-source-drained.py`.
