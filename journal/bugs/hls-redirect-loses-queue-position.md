# A redirect sent a stock HLS player to the end of the queue

**Found by:** a model testing clients.

**How it showed:** A punctual retry that was redirected and then queued had a wait of 0 s at its next retry.

**Cause:** The entry relay gave up the position, and the target took the redirect's ticket for one that the player keeps.

**Fix:** The redirect names the entry relay. A target that queues the player sends it back, pinned, and the entry relay keeps the position with its ticket's ID. Keeping it at every redirect was rejected: an admitted player's position would go to the next one with its address. Two leads of the same tester are fixed with it: a draining relay's `../index.m3u8` listed that relay first, and the budget for playlists assumed gzip although they are charged uncompressed.

**Cost:** One more redirect for such a retry; not measured.

**Tests:** The tests of `internal/relay/hls/join_test.go` failed without the fix. `test/faults/hls/redirect-loses-queue-position.py`.

**Second cause:** The script failed once more, on da497f8: 1 of 12 players lost a wait of 2 s. Only a retry named its entry relay, so a first attempt that was redirected and queued left its position at the target. Every redirect names it now. A retry that was refused as `unavailable` also lost its position, and keeps it. `TestJoinThatIsRedirectedAndQueuedKeepsItsPosition/first_attempt` and `TestRetryThatIsRefusedAsUnavailableKeepsItsPosition` failed without that.

**A bug that the fix caused:** A model testing clients found that ffmpeg retries at the URL of its last redirect, which was pinned, so it stayed queued while other relays had capacity. The entry relay numbers its redirects and honours each once. A repetition starts again without `pin` and `hops`.
`test/faults/hls/queued-player-stays-pinned.py` and `TestRetryAtTheURLOfTheLastRedirectIsNotPinned` failed without that.
