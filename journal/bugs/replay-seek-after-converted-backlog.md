# Open: a seek back from a converted backlog decodes wrong pictures

**Found by:** a model testing the fixes.

**How it showed:** A show had a [backlog of another resolution](resolution-backlog-not-stored.md) in its first epoch, and no epoch with other parameters. In its MP4 file, 30 of 30 pictures were wrong after a seek back from that backlog. The stored media is whole.

**Cause:** A file repeats the parameter sets at each keyframe only if its epochs' initialization segments differ. The backlog has its own in band, and a decoder keeps them after the seek.

**Fix:** None was built, for lack of time. Replay cannot see such a backlog before it has written the earlier keyframes. Repeating the parameter sets in every file would fix it, and change the samples of every file.

**Tests:** `ingest/replay-seek-after-converted-backlog.py`, an expected failure.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
