# The race detector crashed in a test with virtual time

**Found by:** the second of two runs of `.ci/run` on 0b53b999. The first had passed.

**How it showed:** `TestEdgesShareTheReadsOfAPlaylist` ended with SIGSEGV inside ThreadSanitizer, below `time.goFunc`. No race was reported.

**Cause:** It is a bug of Go 1.26 ([issue 78156](https://go.dev/issue/78156)). `runtime.(*timer).unlockAndRun` gives all timers of a `synctest` bubble one race context.
A goroutine runs a timer itself if that is already due, so two threads can use the context at once.

| Option | Verdict |
| --- | --- |
| Skip that test under the detector | Any other test with a bubble can crash in the same way |
| `-cpu 1` for the 14 packages that have bubbles | Their tests on real time would share one processor too |
| **One processor while a bubble runs under the detector** | Chosen: `testutil.RunInBubble`. Timers run on the system stack, which is not preempted |

A loop of 20 goroutines with timers crashed in 10 of 10 runs with `synctest.Test`, and in 0 of 10 with `RunInBubble`.

**Test:** `TestBubbleRunsTimersOfManyGoroutines` crashes under `-race` without the limit.
