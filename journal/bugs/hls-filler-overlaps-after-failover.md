# After a failover inside filler, the next filler started 0.8 s early (open)

**Found by:** a model testing the HLS fixes, once.

**How it showed:** The first filler at the new holder started 0.8 s before the previous holder's last one ended.

**Cause:** Probably a last segment of 0.2 s that only the new holder listed: two windows then show exactly that step. The other gave its number to filler of 1 s.
On real relays it did not recur with 16 RTMP and native publishers that were frozen, half of them then killed: a warm and a cold holder listed the same names.

**Fix:** None is possible for a relay that lacks the segment, since it cannot know the duration, and listed filler cannot change.
Shortening a later filler when the segment arrives late was rejected by reading: sources would do that under different numbers, and the CDN's URIs would change.

**Cost:** None.

**Tests:** `TestFillerAgreesAfterAMissedShortSegment` is an expected failure.
