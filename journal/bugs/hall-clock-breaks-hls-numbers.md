# A restarted hall's clock made HLS numbers jump

**Found by:** a model testing long outages.

**How it showed:** With 30 s between the clocks of a hall and the encoder's relay, that hall restarted while the encoder was away. The numbers jumped by 25, and players got 410. 547cd82 does not have this.

**Cause:** [A restarted hall](hls-numbers-fall-after-hall-restarts.md) took the age of its last stored segment from its own wall clock and the capture time. The gateway used the higher answer of the two halls.

**Fix:** Such a hall also sends that segment's number and capture time. The gateway prefers the answer of a hall that had the segment live, and otherwise takes the median of the halls' answers and its own estimate, or the lower of two. The first fix used its own clock alone. A model testing that fix showed the same jump when the encoder returned at another relay with a wrong clock.

**Still open:** If both halls have restarted, an error of the clock that dated the last segment counts, also at the same relay. No hall stores when a segment arrived, so a fix needs a change of the stored format. `TestFirstNumberDoesNotDependOnTheClockOfThePreviousRelay` is skipped while that lasts. With one hall down, two clocks have no majority, so a slow relay makes the numbers fall: `outages/relay-clock-with-one-hall-ends-playlist.py` is an expected failure. That is a cost of this fix, which a model testing it found.

**Cost:** Two optional fields in the answer to an open, which 547cd82 ignores.

**Tests:** `TestFirstNumberDoesNotDependOnTheClockOfARestartedHall`, `TestOneWrongClockDoesNotChangeTheFirstNumberAfterARestartOfBothHalls`, `outages/relay-clock-breaks-hls-numbers.py`; `outages/hall-clock-breaks-hls-numbers.py`, also with `TRIGGER=relay`.

**Since fixed** by [the stored timeline](../stored-timeline.md).
