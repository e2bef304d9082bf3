package encoder

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxSourceDelay is how long a chunk waits for its transcoded pictures. Those that are later go with a later chunk.
	maxSourceDelay = 120 * time.Millisecond
	// layoutWait replaces it within a layout's first segment, for which a transcoder has to start.
	layoutWait = 800 * time.Millisecond
	// maxMisalignment is above the lag at which a job skips pictures in any case.
	maxMisalignment = 3 * time.Second
)

// derivedLadder builds the parts of a layout's transcoded renditions. It is pure.
type derivedLadder struct {
	layout *media.Layout
	// limiter has only those renditions. They never exceed their declaration, which is what their viewers have reserved.
	limiter wire.BitrateLimiter
	// isMisaligned: they have not started with a keyframe at any of the source's from misalignedAt on.
	isMisaligned    bool
	misalignedAt    time.Duration
	hasMissedSwitch bool // its pictures were late when it could have gone on air
}

func newDerivedLadder(layout *media.Layout) *derivedLadder {
	return &derivedLadder{layout: layout, limiter: broadcasting.NewDerivedLimiter(layout)}
}

func (l *derivedLadder) isOverdue(now time.Duration) bool {
	return l.isMisaligned && now-l.misalignedAt > maxMisalignment
}

func countPicturesBefore(pictures []transcode.Picture, decodeTime time.Duration) (count int) {
	for count < len(pictures) && pictures[count][0].DecodeTime < decodeTime {
		count++
	}
	return count
}

// addParts gives chunk the ladder's layout, with as many of pictures as the bitrates allow. It returns how many it has used or dropped.
func (l *derivedLadder) addParts(chunk *media.Chunk, pictures []transcode.Picture) (consumedCount int) {
	// Late pictures ahead of a keyframe cost every rendition a point of entry. That is accepted for as long as a replacement may need to catch up.
	if late := countPicturesBefore(pictures, chunk.StartTime); chunk.Keyframe && l.isOverdue(chunk.StartTime) && late < len(pictures) && pictures[late][0].Keyframe {
		pictures, consumedCount = pictures[late:], late
	}
	sourceParts := chunk.Parts
	for ; ; pictures = pictures[:len(pictures)*3/4] {
		chunk.Parts = slices.Concat(l.buildParts(chunk, pictures), sourceParts)
		if limiter := l.limiter; limiter.Charge(&chunk.Chunk) == nil || len(pictures) == 0 {
			l.limiter = limiter
			break
		}
	}
	chunk.Layout = l.layout
	if chunk.Keyframe {
		chunk.Keyframe = len(pictures) > 0 && pictures[0][0].Keyframe
		if !l.isMisaligned {
			l.misalignedAt = chunk.StartTime
		}
		l.isMisaligned = !chunk.Keyframe
	}
	return consumedCount + len(pictures)
}

func (l *derivedLadder) buildParts(chunk *media.Chunk, pictures []transcode.Picture) (parts [][]byte) {
	run := make([]media.Sample, len(pictures))
	for rung := range l.layout.DerivedCount {
		for index, picture := range pictures {
			run[index] = picture[rung]
			if index+1 < len(pictures) {
				run[index].Duration = pictures[index+1][rung].DecodeTime - picture[rung].DecodeTime
			} else if run[index].Duration == 0 {
				run[index].Duration = chunk.GetEndTime() - picture[rung].DecodeTime
			}
		}
		parts = append(parts, chunk.BuildDerivedPart(l.layout, rung, run))
	}
	return parts
}
