# ffmpeg exited when a cold cloud relay admitted it just after the seller had reconnected

**Found by:** a model testing the clients.

**How it showed:** 8 of 8 players got 503 for the listed initialization segment and segments, and exited. 547cd82 did the same.

**Cause:** The holder took its last three items for what the cloud relay could get from upstream. After an interruption those are the earlier epoch's segments, or filler built from them, which upstream sends only while the interruption lasts.

**Fix:** The first playlist of a viewer at another relay waits until it can begin after such items.
Sending expired segments of a live stream was rejected by reading: they would load the links of every relay that starts a rendition.

**Cost:** Such a viewer starts up to about 3 s later. In a stall that is not yet an interruption, it waits for as long as for a keyframe.

**Tests:** `TestNewcomerAtAnotherRelayIsListedNoExpiredSegmentOfTheEarlierEpoch` and `test/faults/hls/cloud-newcomer-after-reconnect.py` failed without the fix.
