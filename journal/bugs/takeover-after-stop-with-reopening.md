# A takeover lost a stopped encoder's media from a rise in bitrate on

**Found by:** a model testing the ingest fixes.

**How it showed:** An RTMP encoder sent its last 7 s at once and stopped, and another took over. Its bitrate or resolution changed within those 7 s.
69 of 285 pictures were not stored, and nothing was logged.

**Cause:** After a [takeover](takeover-after-stop.md) no epoch may open, so the chunks that needed one stayed in the backlog, which nothing read.

**Fix:** They are added to the superseded epoch, as [a backlog without an epoch](encoder-moves-during-reopen.md) is, and with its limits. Any loss is logged.

Another model testing that fix lost 60 pictures in 6 of 16 streams. Only a write noticed a takeover, and none happens while a reopening waits for a whole segment.
That wait now checks the publisher's error too (`ingest/takeover-at-reopening-loses-backlog.py`).

**Cost:** That epoch stores media above its declared bitrate, which no live viewer gets.

**Tests:** `TestInputThatEndedBeforeATakeoverIsStoredWhole`, `ingest/takeover-after-stop-with-reopening.py`, also with `TRIGGER=resolution`.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
