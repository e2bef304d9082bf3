# Low-Latency HLS froze when hls.js removed old media

**Found by:** `bench-latency` at 70 ms, 20 ms of jitter and 0.5% loss, and a log of the page's requests and of the state of hls.js 1.7.4 at each stall.

**How it showed:** The picture was frozen for 0 to 9% of a run, in pauses of 0.7 to 1.8 s. Playlists kept arriving, and hls.js requested no part. None of these pauses fell in the first 20 s.

**Cause:** hls.js removes old media when the position enters a segment. If that ends between the load of a part and its append, the fragment tracker takes the part's segment for evicted,
and clears the `loaded` flags of its earlier parts. The segment later counts as buffered, but has parts that do not. hls.js selects it again and again, and loads nothing until the playlist drops those parts.
The chance depends on the delay modulo the part's duration, which explains the spread between runs. A wrong guess was that the inline start had raised the share from 1.4 to 2.6%.

**Fix:** hls.js removes nothing. The player does so while a segment's first bytes are being requested, and withholds those until the removal has ended.

| Browsers side by side, 4 minutes on 4 cores | Frozen | Longest picture, s | Delay p99, s |
| --- | --- | --- | --- |
| Before, two | 3.08%, 2.65% | 1.53, 1.81 | 2.52, 2.40 |
| After, three | 0.71%, 0.55%, 0.14% | 0.74, 0.74, 0.33 | 1.28, 1.25, 1.10 |

Each of the six remaining pauses follows a response that took 0.47 to 0.8 s, as a retransmission would. The buffer holds 0.57 s.

**Tests:** `web/test/hlslibrary.test.mjs`.
