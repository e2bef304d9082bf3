# A POST encoder that waited for its epoch made HLS numbers jump

**Found by:** a model testing the clients.

**How it showed:** After a wait of about 10 s, the playlist answered 410, and then jumped by 10 to 12 numbers. 547cd82 dropped that backlog, and has no jump.

**Cause:** `numberSegment` gave `first_number`, which is the number for the present, to the oldest segment of the backlog. Those segments are only stored, so the first one shown is ahead by the wait.

**Fix:** The first segment that is shown gets `first_number`, and those before it count up to it.

**Cost:** Segments that are only stored can repeat numbers of the previous input. No playlist lists them.

**Tests:** `TestFirstNumberGoesToTheFirstSegmentThatIsShown` failed without the fix. `test/faults/hls/waiting-post-jumps-numbers.py` passed 3 of 3.
