# Distant clients could not move or resume

**Found by:** a model testing the clients.

**How it showed:** At a round trip of 250 ms no HTTPS handoff succeeded, and at 520 ms no publisher resumed.

**Cause:** TCP, TLS and the request take three round trips, and the timeouts were a fixed 700 ms and 1.5 s.

**Fix:** Each attempt gets at least four round trips plus 300 ms. The Go clients measure the TCP handshake, and also extend the timeouts of a chunk's confirmation and of silence within a record. The browser estimates from response times, doubles after a timeout, and skips handoff records that have queued up. Still constant: the 3 s of discovery and of a browser's join, and the 800 ms of silence between parts.

**Cost:** None in Go up to a round trip of 100 ms, until two connected attempts have timed out. A browser whose join was slow waits up to 2.1 s for a silent target. Not measured.

**Tests:** `latency_test.go` in `playback` and `publishing`; "the wait for a handoff" in `viewer.test.mjs`, with a mocked `fetch`. No real browser was run on a long path. `history/distant-viewer-never-hands-off.py` failed before the fix, and passed 3 of 3 runs with it. `history/distant-publisher-never-resumes.py` failed before the fix, and passed 3 of 3 runs with it.
