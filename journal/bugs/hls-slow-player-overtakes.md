# A slow HLS player's old segments went before others' live ones

**Found by:** a model reading the send order.

**How it showed:** Not seen in a run.

**Cause:** A backlog is sent oldest first, with no limit on the age.

**Fix:** A segment that is requested over 4 s after the end of its capture gets no earlier deadline, like a newcomer's.

**Cost:** Such a player catches up more slowly on a full link; not measured.

**Tests:** `TestOldSegmentOfASlowPlayerGetsNoEarlierDeadline` failed without the fix. Seeds 0 to 99 passed.
