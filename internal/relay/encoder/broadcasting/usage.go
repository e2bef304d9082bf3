package broadcasting

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// usageWindowDuration is how long a stream must stay far below its declaration before that is lowered.
	usageWindowDuration = time.Minute
	// loweringBackoff follows an attempt that was refused, or not answered within loweringTimeout.
	loweringTimeout, loweringBackoff = 5 * time.Second, 5 * time.Minute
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

// planLowering returns the declaration that should replace that of e at decodeTime, if any.
func (e *epoch) planLowering(decodeTime time.Duration) (lowered declaration, isDue bool) {
	if e.ownDeclaration != nil && decodeTime-e.repeatedUntil >= borrowDuration {
		e.repeatedUntil = decodeTime // it is tried again if it fails
		return *e.ownDeclaration, true
	}
	if e.usage.duration < usageWindowDuration || e.ownDeclaration != nil {
		return lowered, false
	}
	peaks := e.usage.peaks
	e.usage = usageWindow{}
	return e.lower(peaks)
}

// advanceLowering releases a reservation that has stayed far above what is sent. It is called before each chunk.
// Unlike a raise, this is optional, so the current epoch continues unless the next is admitted at once.
func (m *Machine) advanceLowering(now time.Time, chunk *media.Chunk) error {
	current := &m.current
	if m.sentCount > 0 || m.isInputEnded || current.state != epochOpen || chunk.Layout != current.layout {
		return nil
	}
	if m.next == nil {
		if lowered, isDue := current.planLowering(chunk.StartTime); isDue {
			return m.requestEpoch(now, newEpoch(current.layout, lowered), changeLowering, false)
		}
	}
	if m.next == nil || m.next.kind != changeLowering {
		return nil
	}
	status := m.publisher.GetStatus()
	if status.Ladder == publishing.LadderReady && status.CanSwitch {
		_, err := m.switchEpoch()
		return err
	}
	if status.Ladder != publishing.LadderPending || now.Sub(m.next.requestedAt) > loweringTimeout {
		m.config.Logger.Info("keeping a declaration far above the stream's bitrate, since no new epoch was admitted")
		m.cancelRequest()
		current.usage.duration = -loweringBackoff
	}
	return nil
}
