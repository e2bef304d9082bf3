# A player that paused lost a show's last segments

**Found by:** a model testing HLS.

**How it showed:** After a pause of 6 s across the end, listed segments got 503. After 8 s, `EXT-X-ENDLIST` came 4 s early with no mark.

**Cause:** A session reserved nothing after the end, so it had only the budget for playlists. An idle feed stops pulling, and ended with what it had.

**Fix:** A request for a segment reserves after the end too, without a redirect. A playlist whose last segment is not the broadcast's ends with filler.

**Cost:** Not measured.

**Tests:** `TestFinalPlaylistCanBeDownloadedAfterAPause` and `TestFinalPlaylistMarksSegmentsThatWereNotPulled` failed without the fix. `test/faults/hls/pause-before-end.py` and `endlist-omits-segments.py`.
