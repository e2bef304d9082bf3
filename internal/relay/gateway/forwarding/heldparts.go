package forwarding

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// heldFilter drops the resent chunks that one hall already has. When a gateway fails, all its broadcasters resend
// their open segments at once, and on a hall's link those bytes would delay the chunks that viewers are waiting for.
type heldFilter struct {
	held     wire.HeldParts // its Extent is empty if there is nothing to drop
	received segment.Extent // of the dropped chunks
}

func (s *Session) handleHeldPartsLocked(_ time.Time, hall int, held wire.HeldParts) {
	s.halls[hall].held = heldFilter{held: held}
}

// filterChunk reports whether the hall has chunk. It returns an error if the dropped chunks are not what the hall has.
func (f *heldFilter) filterChunk(chunk *segment.Chunk) (isHeld bool, err error) {
	expected := &f.held.Extent
	if expected.Duration == 0 || chunk.Anchor.Index != f.held.Index {
		return false, nil
	}
	// A segment that is forwarded from its first chunk, or that is cut differently, is compared by the hall.
	if chunk.Offset != f.received.Duration || chunk.Offset+chunk.Duration > expected.Duration || chunk.EndsSegment() {
		*f = heldFilter{}
		return false, nil
	}
	f.received.AddChunk(chunk)
	if f.received.Duration < expected.Duration {
		return true, nil
	}
	if !f.received.CaptureTime.Equal(expected.CaptureTime) || f.received.Sizes != expected.Sizes || f.received.Checksums != expected.Checksums {
		return false, fmt.Errorf("the first %v of segment %d were sent earlier with different bytes", expected.Duration, f.held.Index)
	}
	*f = heldFilter{}
	return true, nil
}

// forwardLiveLocked forwards a live chunk, which message encodes, to the halls that lack it.
func (s *Session) forwardLiveLocked(chunk *segment.Chunk, message *forwardedChunk) (err error) {
	var isHeld [hallCount]bool
	for hall := range s.halls {
		if isHeld[hall], err = s.halls[hall].held.filterChunk(chunk); err != nil {
			return err
		}
	}
	s.forwardLocked(message, isHeld)
	return nil
}
