package hls

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

// longRoundTrip is the shortest minimum round trip at which a player that requests one part at a time falls behind:
// the mean round trip and the transfer then exceed a part's duration.
const longRoundTrip = 120 * time.Millisecond

// adaptToPath gives a player on a long path whole segments, and a rendition to start with that slow start delivers soon.
func (j *join) adaptToPath(path delivery.Path) {
	if path.MinRoundTrip >= longRoundTrip {
		j.claim.hasParts, j.startBitrate = false, int(8*path.GetInitialRate())
	}
}

// appendStartBitrate appends nothing for a bitrate of 0.
func appendStartBitrate(buffer []byte, bitrate int) []byte {
	if bitrate == 0 {
		return buffer
	}
	return fmt.Appendf(buffer, "#EXT-X-SESSION-DATA:DATA-ID=%q,VALUE=\"%d\"\n", playlist.StartBitrateID, bitrate)
}
