package segment

import (
	"fmt"
	"time"
)

// A segment ends with the first chunk that reaches fullDuration, or that
// reaches keyframeCutDuration and is followed by a keyframe.
const (
	fullDuration        = 990 * time.Millisecond
	keyframeCutDuration = 500 * time.Millisecond

	// MaxChunkDuration bounds the media time of one chunk.
	MaxChunkDuration = 10 * time.Second

	// maxOpenSegments allows live chunks to interleave with resent ones.
	maxOpenSegments = 4
)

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
	Last           bool          // the broadcast or its timeline ends here: cut regardless of duration
	Parts          [][]byte      // one per rendition
}

// EndsSegment is the cutting rule. It depends on the chunk alone.
func (c *Chunk) EndsSegment() bool {
	end := c.Offset + c.Duration
	return c.Last || end >= fullDuration || c.BeforeKeyframe && end >= keyframeCutDuration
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
	case c.Offset < 0 || c.Offset >= fullDuration:
		return fmt.Errorf("chunk of segment %d has offset %v, expected below %v", c.Anchor.Index, c.Offset, fullDuration)
	}
	return nil
}

// Cutter assembles one broadcast's chunks into segments. A segment's bytes
// depend only on its chunks: no clock or node state enters them.
type Cutter struct {
	broadcast Broadcast
	open      []Set // incomplete segments, least recently started first
}

// NewCutter returns a cutter for broadcast.
func NewCutter(broadcast Broadcast) *Cutter { return &Cutter{broadcast: broadcast} }

// Add copies chunk, and returns the set that it completes, or nil. A chunk at
// offset 0 restarts its segment. A chunk that does not continue an open
// segment is ignored: it is a repeat, or its predecessor will be resent.
func (c *Cutter) Add(chunk *Chunk) (Set, error) {
	if err := chunk.Validate(len(c.broadcast.Renditions)); err != nil {
		return nil, err
	}
	sequence := NewSequence(c.broadcast.Epoch, chunk.Anchor.Index)
	position := c.findOpen(sequence)
	if chunk.Offset == 0 {
		position = c.startSegment(position, sequence, chunk)
	}
	if position < 0 {
		return nil, nil
	}
	set := c.open[position]
	if set[0].Duration != chunk.Offset || !set[0].CaptureTime.Equal(chunk.Anchor.CaptureTime) {
		return nil, nil
	}
	for index, part := range chunk.Parts {
		if size := len(set[index].Payload) + len(part); size > MaxPayloadSize {
			c.removeOpen(position)
			return nil, fmt.Errorf("segment %v rendition %d has %d bytes, limit %d", sequence, index, size, MaxPayloadSize)
		}
		set[index].Payload = append(set[index].Payload, part...)
		set[index].Duration += chunk.Duration
	}
	if !chunk.EndsSegment() {
		return nil, nil
	}
	c.removeOpen(position)
	for index := range set {
		set[index].Checksum = ComputeChecksum(set[index].Payload)
	}
	return set, nil
}

func (c *Cutter) findOpen(sequence Sequence) int {
	for position, set := range c.open {
		if set[0].Sequence == sequence {
			return position
		}
	}
	return -1
}

func (c *Cutter) removeOpen(position int) {
	last := len(c.open) - 1
	copy(c.open[position:], c.open[position+1:])
	c.open[last] = nil
	c.open = c.open[:last]
}

func (c *Cutter) startSegment(previous int, sequence Sequence, chunk *Chunk) int {
	if previous >= 0 {
		c.removeOpen(previous)
	} else if len(c.open) == maxOpenSegments {
		c.removeOpen(0)
	}
	set := make(Set, len(chunk.Parts))
	for index := range set {
		set[index] = Segment{
			Sequence: sequence, Rendition: uint8(index), Independent: chunk.Keyframe, CaptureTime: chunk.Anchor.CaptureTime,
			Payload: make([]byte, 0, c.broadcast.Renditions[index].Bitrate/8),
		}
	}
	c.open = append(c.open, set)
	return len(c.open) - 1
}
