# While the directory was down, a still picture paused its stream or lost pictures

**Found by:** a model testing the fixes of still pictures.

**How it showed:** An RTMP slideshow at half its token's bitrate stopped until the directory returned, in 2 of 15 combinations of period and keyframe size. 547cd82 ends this broadcast with a bitrate error. To [avoid such a pause](repeated-pictures-without-budget.md), no group of pictures was sent again meanwhile, so the pictures up to the next keyframe were dropped.

**Cause:** Repeated pictures can fill the gateway's burst, and the only way to a new one was another epoch, which needs the directory.

**Fix:** A gateway limits each connection, and a resume needs no directory. A relay whose leader does not answer now ends the segment, and calls `Publisher.Reconnect`. That waits until a hall has the earlier segments, and never sends them live again, so no gateway charges both bursts together. The origins' limit on a stream applies as before. Groups are therefore sent again whether or not the directory is up.

Leaving room for one keyframe in `findKeyframeTime` was rejected: the encoder may use its whole burst, and the dropped pictures would remain.

**Cost:** Each resume can hold the input for up to 1 s, and can move the broadcast to another gateway. A segment that has reached no hall by then is stored, and may not be shown. The stream still pauses if the directory failed less than 1.5 s earlier, or is down unknown to `vokalo publish`.

**Tests:** `TestRepeatedPicturesNeitherRaiseTheDeclarationNorAreLost` now also runs without the directory, and failed without the fix. `TestReconnectSendsNoEarlierSegmentLive`. `ingest/slide-change-without-directory.py` waited 13.8 s for a segment without the fix, and `ingest/rtmp-still-picture-in-long-group.py TRIGGER=directory` lacked 9 of 269 pictures. Both passed 3 of 3.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
