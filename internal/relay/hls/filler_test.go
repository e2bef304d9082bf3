package hls

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestFillerIsListedOnlyInARenditionThatCanBuildIt(t *testing.T) {
	const start = time.Hour
	v := newStore(start)
	items := []*playlist.Item{{Name: playlist.Name{Kind: playlist.KindFiller, Sequence: 5}, Ladder: playlist.Ladder{0}}}
	for elapsed, expected := range map[time.Duration]inventory{0: {awaited: 1}, timing.HoleTimeout + 1: {missing: 1}} {
		if actual := v.takeInventory(items, 0, start+elapsed); actual != expected {
			t.Errorf("after %v the inventory is %+v, expected %+v", elapsed, actual, expected)
		}
	}
}

func TestFinalPlaylistCanBeDownloadedAfterAPause(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r, variant := c.relays["edge-0"], c.join("edge-0", "?rendition=low")[0]
	c.play(variant, "edge-0", 0)
	r.sweep(reservationTimeout + time.Second)
	c.setState(wire.StateEnded)
	r.advanceFeeds(endDelay)
	for _, uri := range c.listURIs(variant) {
		c.fetch(uri, http.StatusOK)
	}
}

func TestFinalPlaylistMarksSegmentsThatWereNotPulled(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r, variant := c.relays["edge-0"], c.join("edge-0", "?rendition=low")[0]
	c.play(variant, "edge-0", 0)
	r.sweep(reservationTimeout + time.Second)
	c.publish(2)
	c.setState(wire.StateEnded)
	r.advanceFeeds(endDelay)
	filler := playlist.Name{Kind: playlist.KindFiller, Sequence: segment.NewSequence(1, 3), Duration: time.Second}
	if _, text := c.fetch(variant, http.StatusOK); !strings.HasSuffix(text, string(filler.Append(nil))+"\n"+endTag) {
		t.Errorf("expected filler at the end of\n%s", text)
	}
}
