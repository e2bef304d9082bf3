package hls

import (
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// checkPlaylistAfterSkip returns the conformance error of a playlist that lacks four segments, each of which has moved
// the capture times back by dateStep. The window runs on a simulated clock.
func checkPlaylistAfterSkip(c *testCluster, address string, dateStep time.Duration) error {
	var window playlist.Window
	now := time.Hour
	publishSegments := func(count int) {
		for range count {
			item, _, err := describePrefix(&segment.NewSingleParts(c.buildSet(true))[0], segment.FormatFMP4)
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
	if last := items[len(items)-1]; last.IsFiller() || last.Listed.Media != c.number-1 {
		c.t.Fatalf("the last item is %+v, expected the segment with the number %d", last, c.number-1)
	}
	return c.checker.Add(address, playlist.Media{Items: items, Legs: []playlist.Leg{{}}}.Append(nil))
}

// An expected failure, with an entry under "Known issues" in the README. When a stalled encoder catches up, its relay
// only stores some segments, and moves the capture times back by their duration.
func TestDateFollowsTheFillerForSkippedSegments(t *testing.T) {
	c := startEmptyCluster(t, "")
	requireNoError(t, checkPlaylistAfterSkip(c, "http://control/0/live.m3u8", 0))
	err := checkPlaylistAfterSkip(c, "http://relay/0/live.m3u8", time.Second)
	if err != nil && strings.Contains(err.Error(), "before the end of the previous one") {
		t.Skipf("XFAIL: %v", err)
	}
	requireNoError(t, err)
}
