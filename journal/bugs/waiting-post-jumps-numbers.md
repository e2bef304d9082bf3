# A POST encoder that waited for its epoch makes HLS numbers jump (open)

**Found by:** a model testing the clients.

**How it showed:** After a wait of about 10 s, the playlist answered 410, and then jumped by 10 to 12 numbers. 547cd82 dropped that backlog, and has no jump.

**Cause:** `numberSegment` gives `first_number`, which is the number for the present, to the oldest segment of the backlog. Those segments are only stored, so the first one shown is ahead by the wait.

**Fix:** None was tried yet.

**Cost:** None.

**Tests:** `test/faults/hls/waiting-post-jumps-numbers.py`, an expected failure.
