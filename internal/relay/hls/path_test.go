package hls

import (
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestOnlyALongPathOrASlowStartGetsAStartBitrate(t *testing.T) {
	const dataPrefix = `DATA-ID="live.vokalo.start-bitrate",VALUE=`
	renditions := []segment.Rendition{{Bitrate: 400_000}, {Bitrate: 1_200_000}, {Bitrate: 6_000_000}}
	for _, test := range []struct {
		roundTrip       time.Duration
		granted         int
		expectedData    string
		expectedVariant int
	}{
		{0, 2, "", 2},
		{40 * time.Millisecond, 2, "", 2},
		{80 * time.Millisecond, 1, "", 2},
		{80 * time.Millisecond, 2, dataPrefix + `"1448000"`, 1},
		{160 * time.Millisecond, 0, dataPrefix + `"724000"`, 0},
	} {
		j := join{path: delivery.Path{MinRoundTrip: test.roundTrip}, claim: claim{granted: test.granted, requested: 2}}
		text := string((&multivariant{startBitrate: j.getStartBitrate(renditions)}).render())
		if _, data, _ := strings.Cut(text, "#EXT-X-SESSION-DATA:"); strings.TrimSpace(data) != test.expectedData {
			t.Errorf("%+v: the playlist is %q", test, text)
		}
		if variant := j.chooseStartVariant(renditions); variant != test.expectedVariant {
			t.Errorf("%+v: the start variant is %d", test, variant)
		}
	}
}
