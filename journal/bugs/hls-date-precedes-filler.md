# After an encoder's stall, a segment's date preceded the end of the filler (open)

**Found by:** a model running the video tests on overloaded cores, in `TestStockPlayersJoinBetweenKeyframes` and `TestPlayerReturnsToLiveAfterALongPause`.

**How it showed:** `EXT-X-PROGRAM-DATE-TIME` was 1.3 to 4 s before the end of the preceding filler, with no discontinuity. Section 6.2.1 of the specification allows less than 1 s.

**Cause:** After a stall, the encoder's relay moves the capture times forward. If the encoder then catches up after all, `captureClock.startSegment` has
some segments only stored, and moves the capture times back by their duration. Decode times and numbers still count those segments, except for a stated pause
that is taken back. `Window.bridgeHole` covers the hole in decode time with filler, whose dates continue those of the previous segment, so the next segment's date is behind them.
One playlist had exactly that signature: four segments missing, 4 s of filler, and then the date of the first missing segment.
A `captureClock` that is given a stall of 4 s, and the backlog 7 s later, produces such dates. The relays' decisions in the failed runs were not traced.

**Fix:** None. These were rejected by reading, and none was implemented:

- A later date for the segment depends on the filler that a window has listed, so holders would disagree, and the error would persist in every later date.
- Earlier dates for the filler: each may overlap by less than 1 s, which is not enough for filler of 1 s. A holder that has listed filler on its timer cannot change it,
  and the CDN's URIs for GStreamer contain the date.
- Shorter filler leaves a hole in decode time, which needs a discontinuity that a relay without history cannot number.
- If capture times do not move back, they stay in the future, and viewers stay behind by the stall.

The encoder's relay could state the skip to every holder, as a new timeline or a negative pause. That changes the numbering or the payload format, and needs a gate for rolling upgrades.

**Cost:** None.

**Tests:** `TestDateFollowsTheFillerForSkippedSegments` is an expected failure. It gives a window the segments of such a skip; the same hole with unchanged dates conforms.

**Since fixed** by [the stored timeline](../stored-timeline.md).
