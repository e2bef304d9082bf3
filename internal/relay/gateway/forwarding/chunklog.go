package forwarding

import (
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// chunkLog remembers the bytes of one connection's unacknowledged segments. A hall forgets the parts that it has shown
// when it restarts, and would then store a resend with other bytes. The log does not depend on a hall's report of
// part demand, which arrives only after the first part has been shown.
type chunkLog struct {
	segments []loggedSegment // least recently started first
}

type loggedSegment struct {
	index           uint32
	longest         segment.Extent // of all copies
	live, requested segment.Extent // of the latest copy of each kind
	isIndependent   bool           // by the latest copy
	isComplete      bool           // longest is the whole segment
}

// checkChunk records chunk, and returns an error if its copy of the segment does not begin with the longest earlier
// one. That is known at the copy's last chunk at the latest, however the copies are divided into chunks.
func (l *chunkLog) checkChunk(chunk *segment.Chunk, isRequested bool) error {
	logged := l.findOrAddSegment(chunk.Anchor.Index)
	current, longest := &logged.live, &logged.longest
	if isRequested {
		current = &logged.requested
	}
	if chunk.Offset == 0 {
		*current, logged.isIndependent = segment.Extent{}, chunk.Keyframe
	} else if chunk.Offset != current.Duration {
		return nil // no hall adds it to a segment
	}
	isLonger := chunk.Offset+chunk.Duration >= longest.Duration
	isConflict := longest.Duration > 0 && !chunk.Anchor.CaptureTime.Equal(longest.CaptureTime) || chunk.EndsSegment() && !isLonger
	for rendition, data := range chunk.Parts {
		if remainingSize := int(longest.Sizes[rendition]) - int(current.Sizes[rendition]); remainingSize > len(data) {
			isConflict = isConflict || isLonger
		} else if remainingSize > 0 && segment.ExtendChecksum(current.Checksums[rendition], data[:remainingSize]) != longest.Checksums[rendition] {
			isConflict = true
		}
	}
	if isConflict {
		return fmt.Errorf("the first %v of segment %d were sent earlier with different bytes", longest.Duration, logged.index)
	}
	current.AddChunk(chunk)
	if isLonger {
		*longest, logged.isComplete = *current, chunk.EndsSegment()
	}
	return nil
}

// checkDigest returns an error if the connection has received all of segment sequence, and a hall's digest is that of
// other bytes. A hall cannot tell, if the copy was not forwarded to it.
func (l *chunkLog) checkDigest(sequence segment.Sequence, renditionCount int, digest uint64) error {
	logged := l.findSegment(sequence.Index())
	if logged == nil || !logged.isComplete {
		return nil
	}
	var set [segment.MaxRenditions]segment.Segment
	var sizes [segment.MaxRenditions]int
	for rendition := range renditionCount {
		extent := &logged.longest
		set[rendition] = segment.Segment{
			Sequence: sequence, Independent: logged.isIndependent, CaptureTime: extent.CaptureTime, Duration: extent.Duration, Checksum: extent.Checksums[rendition],
		}
		sizes[rendition] = int(extent.Sizes[rendition])
	}
	if segment.ComputeHeaderDigest(set[:renditionCount], sizes[:]) != digest {
		return fmt.Errorf("segment %d is stored with different bytes; a resent segment must repeat the same bytes", logged.index)
	}
	return nil
}

func (l *chunkLog) findSegment(index uint32) *loggedSegment {
	for position := len(l.segments) - 1; position >= 0; position-- {
		if l.segments[position].index == index {
			return &l.segments[position]
		}
	}
	return nil
}

// findOrAddSegment's result is valid until the next call.
func (l *chunkLog) findOrAddSegment(index uint32) *loggedSegment {
	if logged := l.findSegment(index); logged != nil {
		return logged
	}
	l.segments = append(l.segments[max(len(l.segments)+1-wire.MaxPendingSegments, 0):], loggedSegment{index: index})
	return &l.segments[len(l.segments)-1]
}

func (l *chunkLog) removeSegment(index uint32) {
	l.segments = slices.DeleteFunc(l.segments, func(logged loggedSegment) bool { return logged.index == index })
}
