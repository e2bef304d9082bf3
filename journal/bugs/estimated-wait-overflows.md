# The estimated wait jumped to 84 minutes

**Found by:** a model testing the core.

**How it showed:** A queued newcomer that retried during an upstream fault got no estimate, and then one of 5,039,921 ms.

**Cause:** The refusal for an upstream shortage had no estimate, and its ticket stored the negative difference from the hint as a `uint16`.

**Fix:** That refusal uses the queue's estimator, and the encoding clamps at 0.

**Cost:** Not measured.

**Tests:** `TestUpstreamShortageContinuesTheEstimatedWait`. `test/faults/history/estimate-overflows-after-cut.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
