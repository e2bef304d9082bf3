package hls

import (
	"net/http"
	"testing"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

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
