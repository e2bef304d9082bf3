package broadcasting

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// After a still picture the packager sends its group of pictures again. Those bytes are not the encoder's, so they
// neither raise its declaration nor count towards its token's bitrate. If they exhaust the gateway's burst allowance,
// the broadcast continues in another epoch with the same declaration, which is never refused for capacity.

// epochState says whether an epoch takes further chunks, and otherwise why not.
type epochState uint8

const (
	epochOpen          epochState = iota
	epochLayoutChanged            // a chunk has other codec parameters or renditions
	epochBitrateExceeded
	epochBurstExhausted // by repeated pictures, or see cappedBurstCount
	epochGroupTooLarge  // see borrowBurst
)

func (s epochState) String() string {
	return [...]string{
		"the stream stayed far below its declared bitrate", "new codec parameters or renditions",
		"the stream outgrew its declared bitrate", "the stream needs another burst allowance",
		"the pictures that follow a still picture need a higher bitrate",
	}[s]
}

// epoch is what one epoch has declared, and how much of that it has used.
type epoch struct {
	layout *media.Layout
	declaration
	state        epochState
	usage        usageWindow
	limiter      wire.BitrateLimiter // the gateway's
	inputLimiter inputLimiter        // since the declaration was made
	hasChunk     bool
	segmentSizes [segment.MaxRenditions]int // bytes that it has taken of its latest segment
	// splitChunks are those that it has taken of the segment which it could not finish.
	splitChunks []media.Chunk

	// ownDeclaration is nil unless the epoch has borrowed a higher one. repeatedUntil is when it last needed that.
	ownDeclaration *declaration
	repeatedUntil  time.Duration
}

func newEpoch(layout *media.Layout, declared declaration) epoch {
	return epoch{
		layout: layout, declaration: declared, limiter: declared.newLimiter(), inputLimiter: newInputLimiter(declared),
	}
}

// continueWith returns an epoch of the same input bitrate, so the encoder's own bytes stay charged.
func (e *epoch) continueWith(declared declaration) epoch {
	next := newEpoch(e.layout, declared)
	next.ownDeclaration, next.repeatedUntil = e.ownDeclaration, e.repeatedUntil
	next.inputLimiter = e.inputLimiter
	return next
}

// chargeChunk reports whether e takes chunk. Once it has refused one, it takes no other.
func (e *epoch) chargeChunk(chunk *media.Chunk) bool {
	if e.state == epochOpen && chunk.Layout != e.layout {
		e.state = epochLayoutChanged
	}
	if e.state != epochOpen {
		return false
	}
	inputLimiter := e.inputLimiter
	fitsInput := inputLimiter.chargeChunk(chunk)
	switch {
	case e.addToSegment(chunk) && e.limiter.Charge(&chunk.Chunk) == nil:
		e.inputLimiter, e.hasChunk = inputLimiter, true
	case fitsInput && e.hasChunk:
		e.state = epochBurstExhausted
	default:
		e.state = epochBitrateExceeded
		if !e.hasChunk { // no epoch of this declaration would take it
			chunk.RepeatedSizes = nil
		}
	}
	return e.state == epochOpen
}

// addToSegment reports whether chunk keeps its segment within segment.MaxPayloadSize. A burst may exceed that.
func (e *epoch) addToSegment(chunk *media.Chunk) bool {
	if chunk.Offset == 0 {
		clear(e.segmentSizes[:])
	}
	for index, part := range chunk.Parts {
		e.segmentSizes[index] += len(part)
	}
	return slices.Max(e.segmentSizes[:]) <= segment.MaxPayloadSize
}
