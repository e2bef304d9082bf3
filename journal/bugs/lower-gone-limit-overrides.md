# A lower limit of expired segments could override a higher one

**Found by:** a model that read the fixes of storage.

**How it showed:** In a test with a blocked sync, the store's limit fell from index 9 to 5. The segments between would read as never acknowledged.

**Cause:** `addPlaceholder` compared a limit with the index and the batch that was filling, but not with the one that was being written.

**Fix:** The new placeholder takes the higher of the two limits, so it is right whether or not that write fails.

**Cost:** None.

**Tests:** `TestLowerGoneLimitKeepsOneThatIsBeingWritten` failed without the fix. Not run on real processes.
