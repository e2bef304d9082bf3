# A video test joined before its edge had an upstream

**Found by:** a CI run of 476e2602.

**How it showed:** `TestHLSDrainWaitsForFFmpeg` timed out, since ffmpeg had exited at a 503 for `index.m3u8`.

**Cause:** By the logs, the edge was activated first, and had no upstream until 0.3 s after the broadcast began. A join in that time gets 503 with a retry hint. The test's ffmpeg retried only 404.

**Fix:** It retries 503 too, as the manual says. `TestHLSRefusesWithoutAToken` had the same race, and waits for the upstream. No assertion has changed.

Other tests also send one request right after the start, so `startCluster` now does that wait for every edge. `TestHLSRefusesWithoutAToken` failed once more on
overloaded cores, where the edge refused a valid replay token for lack of capacity. That request now waits for capacity, and must then get the same 404.

**Cost:** None.

**Tests:** Those tests.
