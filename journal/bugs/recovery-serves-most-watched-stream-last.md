# After a shared fault the most watched stream caught up last if its bitrate was high

**Found by:** reading the code for the mistake of `shortage-ends-most-watched-stream.md`.

**How it showed:** Only in unit tests. A gateway let a stream of 2 viewers catch up, and skipped the backlog of one with 64 viewers and a hundred times the bitrate.

**Cause:** The recovery budget and a gateway's catch-up ranked streams by viewers per byte, where `docs/internals/shared-links.md` promises the most watched first.

**Fix:** Both use the order of a shortage: by viewers, and by rate only among equals. An earlier try was dropped because it shifted seed 36 into the open fault of a cut at 90% ingress.

**Cost:** A large stream can use up the budget that several small ones would have shared.

**Tests:** `TestMostWatchedStreamDrawsOnTheBudgetFirstAtAnyBitrate` and `TestMostWatchedStreamCatchesUpAtAnyBitrate` fail without the fix.
