package hls

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
)

// checkPlaylistAfterSkip returns the conformance error of a playlist that lacks four segments, each of which has moved
// the capture times back by dateStep. The window runs on a simulated clock.
func checkPlaylistAfterSkip(c *testCluster, address string, dateStep time.Duration) error {
	var window playlist.Window
	var writer timeline.Writer
	now := time.Hour
	publishSegments := func(count int) {
		for range count {
			prefix := segment.NewSingleParts(c.buildSet(true))[0]
			chunk := segment.Chunk{
				Anchor:   segment.Anchor{Index: prefix.Sequence.Index(), CaptureTime: prefix.CaptureTime},
				Duration: prefix.Duration, Keyframe: true, Last: true, Parts: [][]byte{prefix.Payload},
			}
			broadcast := segment.Broadcast{Epoch: prefix.Sequence.Epoch(), Format: segment.FormatFMP4}
			writer.AddChunk(timeline.Clock{Local: time.Time{}.Add(now)}, &broadcast, &chunk, 0)
			item, _, err := describePrefix(&prefix, segment.FormatFMP4, writer.GetEntries())
			requireNoError(c.t, err)
			now += time.Second
			item.Ladder, item.EndedAt, item.ArrivedAt = playlist.Ladder{0}, now, now
			window.Insert(item)
			window.Advance(now, false)
		}
	}
	publishSegments(6)
	for range 4 {
		c.buildSet(true)
		c.start = c.start.Add(-dateStep)
	}
	publishSegments(2)
	items, _ := window.GetItems()
	last, expected := items[len(items)-1], c.number-1
	if dateStep > 0 { // one filler marks the four segments
		expected -= 3
	}
	if last.IsFiller() || last.Listed.Media != expected || window.HasDiverged() || !items[len(items)-3].IsFiller() {
		c.t.Fatalf("the last item is %+v, expected the second segment after filler, with the number %d", last, expected)
	}
	return c.checker.Add(address, playlist.Media{Items: items, Legs: []playlist.Leg{{}}}.Append(nil))
}

// When a stalled encoder catches up, its relay only stores some segments, and moves the capture times back
// by their duration.
func TestDateFollowsTheFillerForSkippedSegments(t *testing.T) {
	c := startEmptyCluster(t, "")
	requireNoError(t, checkPlaylistAfterSkip(c, "http://control/0/live.m3u8", 0))
	requireNoError(t, checkPlaylistAfterSkip(c, "http://relay/0/live.m3u8", time.Second))
}
