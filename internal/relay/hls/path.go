package hls

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
)

// longRoundTrip is the shortest minimum round trip at which a player that requests one part at a time falls behind:
// the mean round trip and the transfer then exceed a part's duration.
const longRoundTrip = 120 * time.Millisecond

func (j *join) isPathLong() bool { return j.path.MinRoundTrip >= longRoundTrip }

// getStartBitrate returns what slow start delivers on a long path, and otherwise 0.
func (j *join) getStartBitrate() int {
	if !j.isPathLong() {
		return 0
	}
	return int(8 * j.path.GetInitialRate())
}

// appendStartBitrate appends nothing for a bitrate of 0.
func appendStartBitrate(buffer []byte, bitrate int) []byte {
	if bitrate == 0 {
		return buffer
	}
	return fmt.Appendf(buffer, "#EXT-X-SESSION-DATA:DATA-ID=%q,VALUE=\"%d\"\n", playlist.StartBitrateID, bitrate)
}
