package hls

import (
	"net/http"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

func TestPlayerWithItsOwnUserAgentIsIdentified(t *testing.T) {
	for headers, expected := range map[string]playlist.Quirk{ // 0 for one that can fail over
		"Range: bytes=0-, Icy-MetaData: 1":            playlist.QuirkReloadsInit,
		"Accept-Encoding: identity, icy-metadata: 1":  playlist.QuirkKeepsTimeline,
		"Icy-Metadata: 1, X-Playback-Session-Id: 0A1": 0,
		"Accept-Encoding: gzip":                       0,
	} {
		var request delivery.Request
		for line := range strings.SplitSeq("User-Agent: shopapp/1.0, "+headers, ", ") {
			name, value, _ := strings.Cut(line, ": ")
			request.Fields = append(request.Fields, delivery.Field{Name: name, Value: value})
		}
		if canFailOver, quirk := identifyPlayer(&request); quirk != expected || canFailOver != (expected == 0) {
			t.Errorf("%s: canFailOver is %t and the quirk %d, expected quirk %d", headers, canFailOver, quirk, expected)
		}
	}
}

func TestAppCanDeclareABasicPlayer(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	if variants := c.join("edge-0", "?rendition=low&player=basic"); len(variants) != 1 {
		t.Errorf("got %q, expected no redundant variant", variants)
	}
	c.fetch(c.relays["edge-0"].url+FormatEntryPath("shop")+"?player=other", http.StatusBadRequest)
}
