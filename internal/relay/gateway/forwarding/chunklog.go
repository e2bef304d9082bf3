package forwarding

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// maxLoggedChunks covers a broadcaster's resend buffer of 90 s at 100 ms a chunk.
const maxLoggedChunks = 1024

// chunkLog remembers the unacknowledged chunks of one connection, once relays have requested parts. A hall forgets
// the parts that it has shown when it restarts, and would then store a resend with other bytes.
type chunkLog struct {
	isEnabled bool
	chunks    []loggedChunk // oldest first
}

type loggedChunk struct {
	index, checksum  uint32
	offset, duration time.Duration
}

// checkChunk records chunk, whose encoding is encoded, and returns an error if it differs from an earlier copy.
func (l *chunkLog) checkChunk(chunk *segment.Chunk, encoded []byte) error {
	if !l.isEnabled {
		return nil
	}
	added := loggedChunk{index: chunk.Anchor.Index, checksum: segment.ComputeChecksum(encoded), offset: chunk.Offset, duration: chunk.Duration}
	for _, earlier := range l.chunks {
		if earlier == added {
			return nil
		} else if earlier.index == added.index && earlier.offset == added.offset && earlier.duration == added.duration {
			return fmt.Errorf("the chunk at offset %v of segment %d was sent earlier with different bytes", added.offset, added.index)
		}
	}
	l.chunks = append(l.chunks[max(len(l.chunks)+1-maxLoggedChunks, 0):], added)
	return nil
}

func (l *chunkLog) removeSegment(index uint32) {
	l.chunks = slices.DeleteFunc(l.chunks, func(logged loggedChunk) bool { return logged.index == index })
}
