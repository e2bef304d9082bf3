# The CDN did not cache the redirect of a playlist

**Found by:** a model testing the HLS fixes.

**How it showed:** After a change of ladder and of the CDN's source, 40 viewers caused 38 to 40 playlist pulls a second instead of one.

**Cause:** The redirect of an unknown playlist name had no `Cache-Control`, and players reload the original URL.

**Fix:** The redirect has the playlist's `Cache-Control`. The budget does not charge it, since a refusal would be no smaller.

**Cost:** Not measured.

**Tests:** `TestCDNServesOnlyPlaylistNamesThatAViewerWasGiven` failed without the fix. `test/faults/hls/cdn-redirect-not-cached.py`.
