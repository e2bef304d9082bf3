# A slot that moves just after a cut of the site costs a segment

**Found by:** the checker's `cuts` in CI, on b745df62, in about 1 run of 14. Five viewers at one edge got the first part of segment 13:4, and then a `restart` gap.

**Cause:** The directory was rebalancing slots after the earlier cut of a central relay, one every 200 ms. Its log and the streams' groups give this order:

| Time | Event |
| --- | --- |
| About 57 s | The site returns. For 7 s, [one budget](../../docs/internals/shared-links.md#one-budget-pays-for-recovery) pays for catch-up |
| 63.28 s | The slot of `stream-7` moves. The edge carries that stream, and one such move overdraws its budget |
| 63.48 s | The slot of `stream-5` moves. The old holder fences the edge, which asks the new one with `FutureCursor` |
| 63.51 s | The second part of 13:4 is captured. The new holder withholds what ended before the request, and sends later parts that the edge cannot assemble |

The budget's balance and the request were not logged. They are inferred, and the tests below show the same loss. There were two faults:

- A route that was up to date gave up its cursor, although it needed no catch-up. A segment that was in flight at the request was then lost, as was the first one
  of a new ladder under a rendition's new index.
- `FutureCursor` promises the segment in progress from its first part. That held only for the parts that the source had at the request. A new holder has none.

**Fix:** An unpaid request of a route that is up to date continues from the stream's latest segment, which costs what a join does. Only a route that is behind uses
`FutureCursor`. A source sends a segment from its first part once any part of it is due, and then all the rest.

**Tests:** `TestSlotMoveLosesNothingWithAnEmptyBudget`, `TestLadderChangeLosesNothingWithAnEmptyBudget`, `TestFutureCursorGetsTheFirstPartsThatArriveAfterTheRequest`
and `TestFutureCursorGetsAPartThatWasInFlightAtTheRequest`. Each failed before the fix.

**On real processes:** Eight cuts of the site with 36 streams, judged from 4 s after each return, had no miss before the fix or after it: the race is too narrow.
So both builds were patched to pay for no catch-up and no rewind at any time. They ran for 75 s with 30 streams, of which 18 changed their ladder every 5 s,
and 5 kills of central relays.

| Build, two runs each | Native viewers' misses | HLS players' misses |
| --- | --- | --- |
| Before | 391, 365 | 46, 32 |
| After | 1, 0 | 3, 3 |

Most of the sampled misses before the fix are an epoch's first segment. That fits the known issue of one more miss when ladders change after a cut, which had left no trace, and is now removed.
The seven remaining misses followed moves of viewers between relays. There the patch refused the catch-up for a viewer that arrived; a relay that really recovers refuses all but failovers.

**Wrong guess:** a race between the end of an epoch and the next one, which was admitted 70 ms after the first part. That was a coincidence.
