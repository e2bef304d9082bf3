# Range downloads omitted segments that were stored later

**Found by** a model testing HLS and replay.

**How it showed.** After a resend had filled a hole, a `Range` request gave 180 of 390 frames with status 206, for up to 10 minutes.

**Cause.** The cached layout was keyed by the range's ends, not by what was stored between them.

**Fix.** Each request reads the headers of the layout's holes, and rebuilds from the first that is filled. A segment count in the key would not do, since each hall can have other holes.

**Cost.** One header read for each missing segment and request. Not measured.

**Tests.** `TestRangeHasSegmentsStoredAfterAnEarlierRequest` failed on the earlier code and passes. `hls/replay-range-stale-layout.py`.
