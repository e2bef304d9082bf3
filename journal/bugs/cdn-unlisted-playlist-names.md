# The CDN path served playlist names that nothing lists

**Found by:** a model testing HLS.

**How it showed:** Any hash, quirk and variant got 200, each a new object in the cache.

**Cause:** Only the spelling was checked, since a name must outlast changes of the ladder.

**Fix:** A feed records its show's ladders, and refuses other names. One that has missed an epoch accepts a known hash at any variant, and redirects an unknown one. Signed names were rejected, since relays of 547cd82 would refuse them.

**Cost:** A viewer whose rendition was removed before the source began to serve the show is redirected at each reload, which no cache stores. Not measured.

**Tests:** `TestCDNServesOnlyPlaylistNamesThatAViewerWasGiven` failed without the fix. `test/faults/hls/cdn-unlisted-playlist-names.py`.
