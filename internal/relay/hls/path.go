package hls

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// longRoundTrip is the shortest minimum round trip at which a player that requests one part at a time falls behind:
// the mean round trip and the transfer then exceed a part's duration.
const longRoundTrip = 120 * time.Millisecond

// From distantRoundTrip on, the rounds of slow start for a high rendition's first segment delay the picture noticeably.
const distantRoundTrip = 45 * time.Millisecond

func (j *join) isPathLong() bool { return j.path.MinRoundTrip >= longRoundTrip }

// getStartBitrate returns what slow start delivers, on a long path or if the granted one of renditions would need
// more on a distant one. Otherwise it returns 0.
func (j *join) getStartBitrate(renditions []segment.Rendition) int {
	bitrate := int(8 * j.path.GetInitialRate())
	isStartSlow := j.path.MinRoundTrip >= distantRoundTrip && renditions[j.claim.granted].Bitrate > uint64(bitrate)
	if !j.isPathLong() && !isStartSlow {
		return 0
	}
	return bitrate
}

// chooseStartVariant returns the variant that a player which follows the start bitrate requests first.
func (j *join) chooseStartVariant(renditions []segment.Rendition) int {
	variant, maxBitrate := j.claim.requested, uint64(j.getStartBitrate(renditions))
	for variant > 0 && maxBitrate > 0 && renditions[variant].Bitrate > maxBitrate {
		variant--
	}
	return variant
}

// limitToDemand returns ceiling, or the granted variant for a distant player that requests no higher one. Such a player
// may never measure a rate that lets it rise, and its upgrade would reserve capacity for nothing.
func (s *session) limitToDemand(ceiling int) int {
	if s.claim.isDistant && int(s.listedVariant.Load()) <= s.claim.granted {
		return min(ceiling, s.claim.granted)
	}
	return ceiling
}

// appendStartBitrate appends nothing for a bitrate of 0.
func appendStartBitrate(buffer []byte, bitrate int) []byte {
	if bitrate == 0 {
		return buffer
	}
	return fmt.Appendf(buffer, "#EXT-X-SESSION-DATA:DATA-ID=%q,VALUE=\"%d\"\n", playlist.StartBitrateID, bitrate)
}
