# An HLS session that failed over in a long site cut skipped numbers, and hls.js stops

**Found by:** a model testing long outages.

**How it showed:** With its holder killed 2 s into a cut of 70 s, a player found a playlist that began 50 numbers after its position. Stock hls.js had ended with `levelLoadTimeOut`.

**Cause:** Leading gaps covered only the wait at one relay, up to 30 s. A relay that never carried the stream has no playlist to send.

**Fix:** Partly fixed. The gaps reach back to the start of the relay's isolation, up to 10 minutes. Stock hls.js still stops: by its source, only a playlist with a segment resets its count of retries. Such a relay knows neither the stream's media sequence number nor its discontinuity number, and a guess from the clock would make numbers fall. A fix needs redundant holders to follow each session's stream before the cut.
Three more ways were rejected from the source of hls.js. An empty playlist counts as a retry. Steering could supply new pathways, but its URL is at the killed holder. Gaps under the numbers of the join would keep it running, and make its numbers fall.

**Cost:** A first playlist of up to 600 gaps.

**Tests:** `TestPlayerThatWaitedElsewhereInACutFindsItsPosition` failed without the fix. In one run of `test/faults/outages/hls-session-in-site-cut.py`, only the check of hls.js failed.
