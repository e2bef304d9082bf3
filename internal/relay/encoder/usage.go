package encoder

import (
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// usageWindowDuration is how long a stream must stay far below its declaration before that is lowered.
	usageWindowDuration = time.Minute
	// loweringBackoff follows a refused attempt, each of which can hold the input for a few seconds.
	loweringBackoff = 5 * time.Minute
)

// usageWindow holds the peak bit/s of each rendition over a span of media time.
type usageWindow struct {
	peaks    []float64
	duration time.Duration // negative during a backoff
}

func (w *usageWindow) addSegment(chunks []media.Chunk) {
	bitrates, last := measureBitrates(chunks), &chunks[len(chunks)-1]
	for index, peak := range w.peaks {
		bitrates[index] = max(bitrates[index], peak)
	}
	w.peaks, w.duration = bitrates, w.duration+last.Offset+last.Duration
}

// lowerDeclaration releases a reservation that has stayed far above what is sent, and reports whether it did.
//
// Unlike a raise, this is optional, so it must cost the broadcast nothing. The current epoch stays attached until the
// next is admitted, and continues if the directory is down or the gateway has a queue. The next
// epoch fences the current one, so it starts between two segments, once all earlier ones are acknowledged.
func (b *broadcaster) lowerDeclaration() bool {
	current := &b.current
	isAllStored := b.sentCount == 0 && b.storage.unackedCount.Load() == 0
	if current.usage.duration < usageWindowDuration || b.inputLost || b.remainder != nil || !isAllStored || current.progress.isDetached.Load() || current.publisher.Err() != nil {
		return false
	}
	lowered, isWorthwhile := current.lower(current.usage.peaks)
	current.usage = (usageWindow{})
	if !isWorthwhile {
		return false
	}
	ctx, cancel := context.WithCancel(b.openContext)
	defer cancel()
	next := epoch{layout: current.layout, declaration: lowered}
	publisher, err := b.open(ctx, b.prepareEpoch(&next, cancel))
	if err != nil {
		b.logger.Info("keeping a declaration far above the stream's bitrate, since no new epoch was admitted", "error", err)
		current.usage.duration = -loweringBackoff
		return false
	}
	b.logger.Info("reopened the broadcast", "reason", "the stream stayed far below its declared bitrate")
	cancel()
	current.publisher.Suspend(ctx) // it is fenced and has nothing to wait for
	b.current = next
	b.resetLimiters()
	b.activateEpoch(publisher)
	return true
}
