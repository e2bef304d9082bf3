package encoder

import (
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// After a still picture the packager sends its group of pictures again. Those bytes are not the encoder's, so they neither
// raise its declaration nor count towards its token's bitrate. If they exhaust the gateway's burst allowance, the
// broadcast continues in another epoch with the same declaration, which is never refused for capacity. Without the
// directory it continues on another connection of the same epoch.

// resetLimiters follows each change of the current declaration.
func (b *broadcaster) resetLimiters() {
	current := &b.current
	current.limiter, current.inputLimiter, current.hasChunk = current.newLimiter(), current.newLimiter(), false
	for index, rendition := range current.renditions[current.derivedCount:] {
		b.burstSizes[index].Store(int64(float64(rendition.Bitrate) / 8 * wire.IngestBurst.Seconds()))
	}
}

// getBurstSize is media.Packager.GetBurstSize. It is safe for concurrent use.
func (b *broadcaster) getBurstSize(renditionIndex int) int {
	return int(b.burstSizes[renditionIndex].Load())
}

// getBurstCount is media.Packager.GetBurstCount. A second burst is a second epoch, at which a broadcaster that does not
// know the directory's state could stop.
func (b *broadcaster) getBurstCount() int {
	if b.options.IsDirectoryReachable == nil {
		return 1
	}
	return media.MaxBurstCount
}

// canRenewBurst reports whether next lacks only a new burst allowance, and another epoch would wait for the directory.
func (b *broadcaster) canRenewBurst(next *media.Chunk) bool {
	isReachable := b.options.IsDirectoryReachable
	return b.current.layout == next.Layout && b.current.keepsDeclaration && isReachable != nil && !isReachable()
}

// renewBurst continues the current epoch on a new connection, with what closeSegment has left of firstSegment.
func (b *broadcaster) renewBurst(firstSegment []media.Chunk) error {
	current := &b.current
	current.publisher.Reconnect()
	current.limiter, current.hasChunk, current.outgrown, current.keepsDeclaration = current.newLimiter(), false, false, false
	return b.restartSegment(firstSegment)
}

// chargeChunk reports whether chunk fits e, and otherwise marks e as outgrown.
func (e *epoch) chargeChunk(chunk *media.Chunk) bool {
	inputLimiter := e.inputLimiter
	fitsInput := inputLimiter.Charge(chunk.OmitRepeatedSizes()) == nil
	if e.limiter.Charge(&chunk.Chunk) == nil {
		e.inputLimiter, e.hasChunk = inputLimiter, true
		return true
	} else if !e.hasChunk { // no epoch of this declaration would take it
		chunk.RepeatedSizes = nil
	}
	e.outgrown, e.keepsDeclaration = true, fitsInput && e.hasChunk
	return false
}
