# An HLS failover was redirected to the cloud relay that had failed

**Found by:** seed 82, on d682214b.

**How it showed:** A cloud relay that served a player's segments lost power. The player took its second holder, which was full and redirected it to that cloud relay. It missed 4 segments, where 3 are allowed.

**Cause:** The hints list a failed relay for seconds. The second holder avoided the first holder, but does not know which relay served the segments.

**Fix:** Its first redirect of such a player prefers an owned relay. Telling it the relay in the URL was rejected: 547cd82 would list the segments there.

**Cost:** Those players use the edges' reserves first.

**Tests:** `TestFailedOverHLSPlayerIsRedirectedToAnOwnedRelay`, and seed 82.
