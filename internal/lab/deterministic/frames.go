package deterministic

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// frameBuffer splits a byte stream into frames. It copies nothing of a frame that arrives as adjacent pieces of one
// write, which a sender never changes.
type frameBuffer struct {
	partial []byte
	// isCopy is false while partial lies in the sender's memory, where it must not be appended to.
	isCopy bool
}

// visitFrames calls visit for each frame that data completes, header included, until it returns false.
func (b *frameBuffer) visitFrames(data []byte, visit func(header []byte, frame wire.Frame) bool) {
	data = b.joinPartial(data)
	for len(data) >= wire.FrameHeaderSize {
		frameType, size, err := wire.ParseFrameHeader(data)
		if err != nil {
			panic(err) // the model corrupts no byte, so the sender is at fault
		}
		end := wire.FrameHeaderSize + size
		if len(data) < end {
			break
		}
		if !visit(data[:wire.FrameHeaderSize], wire.Frame{Type: frameType, Body: data[wire.FrameHeaderSize:end:end]}) {
			return
		}
		data = data[end:]
	}
	b.partial = data
}

// joinPartial returns the incomplete frame followed by data.
func (b *frameBuffer) joinPartial(data []byte) []byte {
	size := len(b.partial)
	switch {
	case size == 0:
		b.isCopy = false
		return data
	case b.isCopy:
		return append(b.partial, data...)
	case len(data) > 0 && cap(b.partial) >= size+len(data) && &b.partial[:size+1][size] == &data[0]:
		return b.partial[:size+len(data)]
	}
	b.isCopy = true
	return slices.Concat(b.partial, data)
}
