# A takeover's first HLS number repeated the replaced broadcast's last

**Found by:** a model reviewing the fix of `queued-takeover-ends-broadcast.md`.

**How it showed:** With one hall paused, a takeover at another bitrate was admitted after 0.5 s and told number 1004, which the replaced publisher had just used. 4 of 4 takeovers.

**Cause:** The replaced broadcast stays on air until both halls have answered. The prompt hall's number allows for 300 ms of that wait.

**Fix:** The gateway, which knows how long it waited, adds one number for each further 0.5 s, the shortest average segment.

**Cost:** Up to three more fillers of 0.3 s before such a takeover. A gateway of 547cd82 adds none.

**Tests:** `test/faults/access/takeover-with-slow-hall.py` failed without the fix, and passed 3 of 3. The upper bound in `checkContinuedNumber` first allowed for a slow admission, which a second reader found looser than before. It now applies the earlier bound, and fails unless an admission is prompt. `TestSlowTakeoverLeavesOneNumberForEachFurtherHalfSecond` has the exact numbers of a slow one.
