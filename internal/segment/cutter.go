package segment

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// A segment ends with the first chunk that reaches FullDuration, or that
// reaches KeyframeCutDuration and is followed by a keyframe.
const (
	FullDuration        = 990 * time.Millisecond
	KeyframeCutDuration = 500 * time.Millisecond

	// MaxChunkDuration bounds the media time of one chunk.
	MaxChunkDuration = 10 * time.Second

	// maxOpenSegments allows live chunks to interleave with resent ones.
	maxOpenSegments = 4
	// maxPreallocationRatio bounds a segment's buffer by the size of its first chunk, which may be its only one.
	maxPreallocationRatio = 64
)

// MaxCaptureTime is in the year 2255. Up to it, a time is exact as a JavaScript number of microseconds, fits into Unix
// nanoseconds, and has an RFC 3339 form.
var MaxCaptureTime = time.UnixMicro(1<<53 - 1)

// Anchor is the start of a segment. Every chunk carries its segment's anchor,
// so an origin that starts late cuts the same bytes as one that saw everything.
type Anchor struct {
	Index       uint32
	CaptureTime time.Time // whole microseconds
}

// Chunk is a short span of media in every rendition.
type Chunk struct {
	Anchor         Anchor
	Offset         time.Duration // from the anchor to the chunk's start; whole microseconds
	Duration       time.Duration // whole microseconds
	Keyframe       bool          // every rendition starts with a keyframe
	BeforeKeyframe bool          // the next chunk starts with a keyframe, or the broadcast ends here
	Last           bool          // cut here regardless of duration
	Parts          [][]byte      // one per rendition
}

// EndsSegment is the cutting rule. It depends on the chunk alone.
func (c *Chunk) EndsSegment() bool {
	end := c.Offset + c.Duration
	return c.Last || end >= FullDuration || c.BeforeKeyframe && end >= KeyframeCutDuration
}

// GetNextPosition returns the Anchor and Offset of the chunk that follows c.
func (c *Chunk) GetNextPosition() (Anchor, time.Duration) {
	end := c.Offset + c.Duration
	if c.EndsSegment() {
		return Anchor{Index: c.Anchor.Index + 1, CaptureTime: c.Anchor.CaptureTime.Add(end)}, 0
	}
	return c.Anchor, end
}

// Validate checks c against a broadcast with renditionCount renditions.
func (c *Chunk) Validate(renditionCount int) error {
	switch {
	case len(c.Parts) != renditionCount:
		return fmt.Errorf("chunk of segment %d has %d parts, expected one for each of %d renditions", c.Anchor.Index, len(c.Parts), renditionCount)
	case c.Duration <= 0 || c.Duration > MaxChunkDuration:
		return fmt.Errorf("chunk of segment %d has duration %v, expected above 0 and at most %v", c.Anchor.Index, c.Duration, MaxChunkDuration)
	case c.Offset < 0 || c.Offset >= FullDuration:
		return fmt.Errorf("chunk of segment %d has offset %v, expected below %v", c.Anchor.Index, c.Offset, FullDuration)
	case c.Anchor.CaptureTime.After(MaxCaptureTime):
		return fmt.Errorf("chunk of segment %d has capture_time %d, expected Unix microseconds of at most %d",
			c.Anchor.Index, c.Anchor.CaptureTime.UnixMicro(), MaxCaptureTime.UnixMicro())
	}
	return nil
}

// Cutter assembles one broadcast's chunks into parts and segments. Their bytes and
// boundaries depend only on the segment's chunks: no clock or node state enters them.
type Cutter struct {
	broadcast Broadcast
	open      []openSegment // least recently started first
}

// openSegment is an incomplete segment. The payloads and durations of its prefixes include the part in progress.
type openSegment struct {
	prefixes          PrefixSet
	isPartOpen        bool
	isPartIndependent bool
}

// NewCutter returns a cutter for broadcast.
func NewCutter(broadcast Broadcast) *Cutter { return &Cutter{broadcast: broadcast} }

// Cut copies chunk. If that ends a part, it returns the segment's parts so far, which never change afterwards.
// A chunk at offset 0 restarts its segment. A chunk that does not continue an open segment is ignored:
// it is a repeat, or its predecessor will be resent.
func (c *Cutter) Cut(chunk *Chunk) (PrefixSet, error) {
	if err := chunk.Validate(len(c.broadcast.Renditions)); err != nil {
		return nil, err
	}
	sequence := NewSequence(c.broadcast.Epoch, chunk.Anchor.Index)
	position := slices.IndexFunc(c.open, func(open openSegment) bool { return open.prefixes[0].Sequence == sequence })
	if chunk.Offset == 0 {
		position = c.startSegment(position, sequence, chunk)
	}
	if position < 0 {
		return nil, nil
	}
	open := &c.open[position]
	prefixes := open.prefixes
	if prefixes[0].Duration != chunk.Offset || !prefixes[0].CaptureTime.Equal(chunk.Anchor.CaptureTime) {
		return nil, nil
	}
	for index, data := range chunk.Parts {
		prefix := &prefixes[index]
		if size := len(prefix.Payload) + len(data); size > MaxPayloadSize {
			c.removeOpen(position)
			return nil, fmt.Errorf("segment %v rendition %d has %d bytes, limit %d", sequence, index, size, MaxPayloadSize)
		}
		prefix.Payload, prefix.Checksum = append(prefix.Payload, data...), ExtendChecksum(prefix.Checksum, data)
		prefix.Duration += chunk.Duration
	}
	if !open.isPartOpen {
		open.isPartOpen, open.isPartIndependent = true, chunk.Keyframe
	}
	isComplete, partStart := chunk.EndsSegment(), prefixes[0].GetStart(len(prefixes[0].Boundaries))
	if !isComplete && prefixes[0].Duration-partStart.Duration < timing.MinPartDuration {
		return nil, nil
	}
	open.isPartOpen = false
	for index := range prefixes {
		prefix := &prefixes[index]
		end := Boundary{Size: len(prefix.Payload), Duration: prefix.Duration, Checksum: prefix.Checksum, Independent: open.isPartIndependent}
		prefix.Boundaries, prefix.IsComplete = append(prefix.Boundaries, end), isComplete
	}
	if isComplete {
		c.removeOpen(position)
		return prefixes, nil
	}
	return slices.Clone(prefixes), nil
}

// Continue opens a segment with the incomplete prefixes that another Cutter of the broadcast has returned.
// Call it before Cut. Neither cutter then changes what the other sees.
func (c *Cutter) Continue(prefixes PrefixSet) {
	prefixes = slices.Clone(prefixes)
	for index := range prefixes {
		prefix := &prefixes[index]
		prefix.Payload, prefix.Boundaries = slices.Clip(prefix.Payload), slices.Clip(prefix.Boundaries)
	}
	c.open = append(c.open, openSegment{prefixes: prefixes})
}

func (c *Cutter) removeOpen(position int) { c.open = slices.Delete(c.open, position, position+1) }

func (c *Cutter) startSegment(previous int, sequence Sequence, chunk *Chunk) int {
	if previous >= 0 {
		c.removeOpen(previous)
	} else if len(c.open) == maxOpenSegments {
		c.removeOpen(0)
	}
	prefixes := make(PrefixSet, len(chunk.Parts))
	partCount := min(int(FullDuration/chunk.Duration)+1, MaxPartCount)
	for index := range prefixes {
		prefixes[index] = Prefix{Boundaries: make([]Boundary, 0, partCount), Segment: Segment{
			Sequence: sequence, Rendition: uint8(index), Independent: chunk.Keyframe, CaptureTime: chunk.Anchor.CaptureTime,
			Payload: make([]byte, 0, min(int(c.broadcast.Renditions[index].Bitrate/8), maxPreallocationRatio*len(chunk.Parts[index]))),
		}}
	}
	c.open = append(c.open, openSegment{prefixes: prefixes})
	return len(c.open) - 1
}
