# An encoder that moved to another relay during a reopening lost its backlog

**Found by:** a model testing the ingest fixes.

**How it showed:** An encoder outgrew its declaration while the directory was paused, stopped, and connected to another relay. The end of its first connection was not stored.

**Cause:** The backlog needed a new epoch. If the next connection attached first, that epoch was fenced: a higher one cannot be stored without superseding the one on air.

**Fix:** A backlog that gets no epoch is added to the previous one as a backfill, which needs no directory. The gateway limits each requested segment by itself, so segments above 3 times the declaration are split. The token's bitrate still applies.

A [change of resolution](resolution-backlog-not-stored.md) was fixed later. Two designs were examined and not built. A grant that is fetched in advance covers one change only, and `stream show`, `stream.ended` and the next show's ID would all name its unused epoch. Delaying every reconnect after a failure of the directory, so that a backlog gets the lower epoch, would cost live video at each election, and fails if only the first relay is cut off.

**Cost:** Such an epoch stores up to 60 s above its declared bitrate, which no live viewer gets. Split segments can be shorter than 0.3 s.

**Tests:** `TestFencedRemainderIsStoredInThePreviousEpoch` failed without the fix. `ingest/encoder-moves-during-reopen.py` passed 3 of 3.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
