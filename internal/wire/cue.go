package wire

import (
	"encoding/json"
	"math"

	"github.com/vokalo-live/vokalo/internal/cue"
)

// TypeIngestCue is a JSON cue.Cue from the gateway, which the broadcaster writes into its next chunk.
const TypeIngestCue Type = 21

// CueAllowance is the bytes by which cues may take a rendition of an fmp4 broadcast beyond its bitrate limit.
const CueAllowance = 8 << 10

// ParseIngestCue decodes and validates a TypeIngestCue frame.
func ParseIngestCue(frame Frame) (parsed cue.Cue, err error) {
	if err = json.Unmarshal(frame.Body, &parsed); err == nil {
		parsed.Data, err = cue.Compact([]byte(parsed.Data))
	}
	return parsed, err
}

// AllowCues raises the limit of each rendition by CueAllowance.
func (l *BitrateLimiter) AllowCues() { l.cueAllowance = CueAllowance }

// ComputeExcessOver returns the most bytes by which a rendition is nearer to its limit in l than in other.
func (l *BitrateLimiter) ComputeExcessOver(other *BitrateLimiter) int {
	largest := 0.0
	for index := range l.renditions {
		largest = max(largest, l.excess[index]-other.excess[index])
	}
	return int(math.Ceil(largest))
}
