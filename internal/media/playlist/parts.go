package playlist

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// PartTarget is just above the packager's chunks at ordinary frame rates, each of which is then one part.
	PartTarget = 210 * time.Millisecond
	// minPartDuration is 85% of PartTarget, rounded up. Only a segment's last part may be shorter.
	minPartDuration = 179 * time.Millisecond
	// emptyChunkDuration is above that of a chunk which only ends its segment.
	emptyChunkDuration = time.Millisecond
)

// Part is one EXT-X-PART.
type Part struct {
	Offset, Duration time.Duration // within its segment
	Independent      bool
	IsFiller         bool // it completes an abandoned segment
}

// ExtendParts returns parts, which it does not modify, with further ones up to duration. It adds none to no parts.
func ExtendParts(parts []Part, duration time.Duration, isFiller bool) []Part {
	parts = slices.Clip(parts)
	for len(parts) > 0 {
		offset := parts[len(parts)-1].Offset + parts[len(parts)-1].Duration
		if duration-offset < emptyChunkDuration {
			break
		}
		added := Part{Offset: offset, Duration: duration - offset, Independent: isFiller, IsFiller: isFiller}
		if added.Duration > PartTarget {
			added.Duration = minPartDuration // leaves the last part enough for a frame
		}
		parts = append(parts, added)
	}
	return parts
}

// DivideIntoParts joins and splits the chunks of prefix into parts from minPartDuration to PartTarget, whatever
// the broadcaster sent. A longer prefix has the same leading parts. A segment that arrived whole has none.
func DivideIntoParts(prefix *segment.Prefix) (parts []Part) {
	if prefix.IsComplete && len(prefix.Boundaries) == 1 {
		return nil
	}
	var next Part
	addPart := func(duration time.Duration) {
		next.Duration = duration
		parts = append(parts, next)
		next = Part{Offset: next.Offset + duration}
	}
	for index, end := range prefix.Boundaries {
		if next.Offset == prefix.GetStart(index).Duration {
			next.Independent = end.Independent
		}
		isLast := prefix.IsComplete && index == len(prefix.Boundaries)-1
		for end.Duration-next.Offset > PartTarget {
			if isLast {
				addPart(minPartDuration) // leaves the last part enough for a frame
			} else {
				addPart(PartTarget)
			}
		}
		if rest := end.Duration - next.Offset; rest >= minPartDuration || isLast && rest >= emptyChunkDuration {
			addPart(rest)
		}
	}
	return parts
}
