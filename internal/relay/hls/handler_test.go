package hls

import (
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

func TestOldSegmentOfASlowPlayerGetsNoEarlierDeadline(t *testing.T) {
	served := &servedRequest{server: &Server{clock: newClock(time.Now)}}
	served.kind, served.session = resourceMedia, &session{}
	served.waitsFor = &snapshot{items: []*playlist.Item{{EndedAt: time.Hour}}}
	for age, expected := range map[time.Duration]bool{2 * time.Second: true, 8 * time.Second: false} {
		if served.receivedAt = time.Hour + age; served.findCaptureEnd().IsZero() == expected {
			t.Errorf("at an age of %v, expected a capture end: %t", age, expected)
		}
	}
}

func TestSegmentWithListedSuccessorIsSentAsBacklog(t *testing.T) {
	older := playlist.Name{Kind: playlist.KindSegment, Sequence: 7}
	newest := playlist.Name{Kind: playlist.KindSegment, Sequence: 8}
	served := &servedRequest{}
	served.kind = resourceMedia
	served.waitsFor = &snapshot{items: []*playlist.Item{{Name: older}, {Name: newest}}}
	expectedByName := map[playlist.Name]delivery.Class{
		older: delivery.ClassBacklog, {Kind: playlist.KindPart, Sequence: 7}: delivery.ClassControl,
		newest: delivery.ClassSegment, {Kind: playlist.KindPart, Sequence: 8}: delivery.ClassPart,
	}
	for name, expected := range expectedByName {
		served.name = name
		if class := served.getClass(&response{Status: http.StatusOK}); class != expected {
			t.Errorf("%s has class %d, expected %d", name.Append(nil), class, expected)
		}
	}
}
