package hls

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestFailoverAfterAnAddedRenditionGetsThePreviousEpochsLastSegments(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	previous, lastNumber := c.stream.GetStatus().Broadcast, c.number-1
	next := segment.Broadcast{Epoch: c.epoch + 1, Format: previous.Format}
	next.Renditions = slices.Insert(slices.Clone(previous.Renditions), 1, segment.Rendition{Name: "middle", Bitrate: 1e6})
	c.stream.SetStatus(wire.Status{
		State: wire.StateLive, Broadcast: next, Previous: previous, PreviousLast: segment.NewSequence(c.epoch, c.index-1),
	})
	c.epoch, c.index = next.Epoch, 0
	c.publish(1)
	session := claim{granted: 2, requested: 2, canFailOver: true, issuedAt: time.Now().Add(-time.Minute)}
	session.requestedHash = playlist.NewLadder(next.Renditions)[2]
	r := c.relays["edge-0"]
	uris := c.play(formatPlaylistURL(r.url, "shop", sessionName{ticket: session.signTicket(c.keys, "shop")}, 2), "edge-0", 2)
	if last := uris[len(uris)-2]; strings.Contains(last, "f-") {
		t.Fatalf("%s is a gap, expected the previous epoch's last segment", last)
	} else if _, body := c.fetch(last, http.StatusOK); body != buildFragments(lastNumber, 1) {
		t.Errorf("%s has %.20q, expected rendition 1 of segment %d", last, body, lastNumber)
	}
}

func TestFeedThatLacksThePreviousEpochsEndPullsItsRendition(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	c.play(c.join("edge-0", "?rendition=high")[1], "edge-0", 1)
	previous := segment.Broadcast{Epoch: c.epoch + 1, Format: segment.FormatFMP4, Renditions: []segment.Rendition{{Name: "low"}}}
	next := c.stream.GetStatus().Broadcast
	next.Epoch += 2
	c.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: next, Previous: previous, PreviousLast: segment.NewSequence(previous.Epoch, 4)})
	ticket := claim{granted: 1, requested: 1, canFailOver: true, issuedAt: time.Now().Add(-time.Minute)}.signTicket(c.keys, "shop")
	e := c.beginRequest("edge-0", formatPlaylistURL(c.relays["edge-0"].url, "shop", sessionName{ticket: ticket}, 1))
	if e.session.feed.stores[0].Load() == nil {
		t.Error("the previous epoch's only rendition is not pulled")
	}
}
