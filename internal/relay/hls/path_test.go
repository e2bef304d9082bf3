package hls

import (
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

func TestOnlyALongPathGetsAStartBitrate(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]string{
		0: "", 70 * time.Millisecond: "", 160 * time.Millisecond: `DATA-ID="live.vokalo.start-bitrate",VALUE="724000"`,
	} {
		j := join{path: delivery.Path{MinRoundTrip: roundTrip}}
		text := string((&multivariant{startBitrate: j.getStartBitrate()}).render())
		if _, data, _ := strings.Cut(text, "#EXT-X-SESSION-DATA:"); strings.TrimSpace(data) != expected {
			t.Errorf("at %v, the playlist is %q, expected the session data %q", roundTrip, text, expected)
		}
	}
}
