# Cues could pass a gateway's bitrate limit

**Found by:** a random input of `TestCuesNeverExceedTheGatewaysLimit` (`-rapid.seed=3685286840758607599`).

**How it showed:** The limiter refused a chunk with 259,217 bytes of excess, where 259,216 are allowed. A gateway ends such a broadcast.

**Cause:** Once cues had taken one rendition past the plain limit, the publisher's copy of the limiter stopped charging the renditions after it. It also rounded the used allowance down. Rounding was the first guess, and correcting it alone did not pass the seed.

**Fix:** A limiter charges every rendition before it reports an excess, and the publisher rounds up.

**Cost:** None.

**Tests:** `TestChunkAboveOneLimitIsChargedToEveryRendition`, `TestExcessOverAnotherLimiterIsRoundedUp`, and that seed.
