# A restarted hall's clock made HLS numbers jump

**Found by:** a model testing long outages.

**How it showed:** With 30 s between the clocks of a hall and the encoder's relay, that hall restarted while the encoder was away. The numbers jumped by 25, and players got 410. 547cd82 does not have this.

**Cause:** [A restarted hall](hls-numbers-fall-after-hall-restarts.md) took the age of its last stored segment from its own wall clock and the capture time. The gateway used the higher answer of the two halls.

**Fix:** Such a hall also sends that segment's number and capture time. The gateway prefers the answer of a hall that had the segment live, and otherwise computes the age with its own clock. If both halls have restarted and the encoder returns at another relay, the difference of those relays' clocks still counts: no hall stores when a segment arrived.

**Cost:** Two optional fields in the answer to an open, which 547cd82 ignores.

**Tests:** `TestFirstNumberDoesNotDependOnTheClockOfARestartedHall`; `outages/hall-clock-breaks-hls-numbers.py`, also with `TRIGGER=relay`.
