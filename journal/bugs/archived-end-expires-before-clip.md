# A show of which only a clip was left lost its end with both disks

**Found by:** a model reading the archive.

**How it showed:** After both halls' disks were lost, the broadcast was listed with `ended: false`.

**Cause:** The end record was uploaded in the table of the last segments' object. That expired, since the clip kept only earlier objects. Running catalogs kept their copy, but a rebuilt one had none.

**Fix:** The first copy of an end, a termination or a list of unacked segments is uploaded in an object without segments, which lasts as long as any clip of its epoch.

**Cost:** One more small object for each ended broadcast.

**Still open:** `cues.json` of a stream's latest show has `ended: false` if no listed epoch has an end record. That is so if the seller vanished, or if the show's last epoch has no retained segment.
Dates cannot decide it, since they are the broadcaster's. A hall could mark an epoch for a later, empty one's end, but while it lacks that one's segments it would split the show. It needs a new field in the listing.

**Tests:** `TestClipKeepsTheEndOfItsBroadcastWhenBothDisksAreLost` failed without the fix. `TestCuesOfALatestShowWithoutAStoredEndSayThatItHasEnded` is an expected failure.
