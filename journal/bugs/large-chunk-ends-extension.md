# One large chunk discarded the rest of a backlog

**Found by:** a model testing clients and connectors.

**How it showed:** An encoder stopped while its reopening waited for the directory, and connected to another relay. 150 of its 300 pictures were not stored.

**Cause:** A backlog that gets no epoch is [added to the previous one](encoder-moves-during-reopen.md), where a segment may exceed the declaration by 2 s of data.
That ended at the first chunk which was too large by itself.

**Fix:** Such a chunk is split between its pictures until the pieces fit.

**Open:** One picture above 2 s of the declared bitrate fits no segment. It is dropped with the rest of its group, in that rendition only, and the relay logs
their number. The audio and the later groups are stored. Storing it needs a higher limit at the gateway, which any native publisher could then use.

**Cost:** Segments can be as short as one picture. A publisher tracks 1,024 segments, which a minute at over 30 times the declaration can exceed.

**Tests:** `TestLargePicturesInAFencedRemainderLoseNoOtherGroup`, `TestFencedRemainderIsStoredInThePreviousEpoch`, `ingest/large-chunk-ends-extension.py`.
With `TRIGGER=picture` that is an expected failure.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
