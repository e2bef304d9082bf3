# A takeover right after an RTMP stop lost the last segments

**Found by:** a model testing the fixes saw it once, and a model fixing ingest reproduced it.

**How it showed:** An encoder sent all its media and stopped, and another took over within 0.3 s. In 7 of 20 runs in real time, the last segment was not stored. If the first encoder was 4 s ahead, as after a stall of its uplink, all 20 runs lost 1.3 to 4.5 s. A successor that connected only after the stop, and ran in real time, lost nothing.

**Cause:** The relay defers its reads for up to 0.2 s, and paces an input that is over 3 s ahead. At `superseded` it closed the connection with the rest unread, and the publisher discarded its incomplete segment. An encoder that has left gets no error.

**Fix:** After `superseded` the relay reads an RTMP input for 0.3 s without pacing, and holds its chunks. If the input ends, they are added to the superseded epoch as a backfill. `Publisher.ExtendEpoch` now continues the incomplete segment, since the halls may have its first parts. The same 40 runs then lost nothing. A POST or a pipe is unchanged: it gets the error.

**Cost:** An encoder that is still sending learns of the takeover up to 0.5 s later. Up to 32 MiB are held meanwhile. Media that takes longer to arrive is discarded as before.

**Tests:** `TestInputThatEndedBeforeATakeoverIsStoredWhole` failed without the fix. `TestRunningInputStopsAfterATakeover`, `TestBackfillCompletesTheSegmentThatATakeoverInterrupted`. `ingest/takeover-after-stop.py` lacked 105 of 285 pictures without the fix, and passed 3 of 3.
