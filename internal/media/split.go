package media

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// videoRunIndex is that of the video in decodedPart.runs.
const videoRunIndex = 0

// decodedPart is one rendition of a chunk.
type decodedPart struct {
	header         []byte // precedes the fragment in a segment's first chunk
	fragmentNumber uint32
	runs           [][]Sample // video and audio
}

func (c *Chunk) decodePart(renditionIndex int) (decodedPart, error) {
	fragments, part := c.Parts[renditionIndex], decodedPart{runs: make([][]Sample, 2)}
	if c.Offset == 0 {
		payload, err := ParsePayload(fragments)
		if err != nil {
			return part, err
		}
		part.header, fragments = fragments[:len(fragments)-len(payload.Fragments)], payload.Fragments
	}
	samples, err := ReadAllSamples(slices.Concat(c.Layout.getInit(renditionIndex), fragments))
	for _, sample := range samples {
		part.runs[sample.Track-1] = append(part.runs[sample.Track-1], sample)
	}
	fields := fieldReader{rest: findBox(fragments, "moof", "mfhd")}
	fields.getUint32() // version and flags
	part.fragmentNumber = fields.getUint32()
	return part, err
}

func (p *decodedPart) encode() []byte {
	return AppendFragment(slices.Clip(p.header), p.fragmentNumber, p.runs)
}

// SplitChunk divides c before its middle picture. It returns nil if no rendition has a second picture to split at.
func SplitChunk(c *Chunk) (halves []Chunk, err error) {
	parts := make([]decodedPart, len(c.Parts))
	var durations []time.Duration // that the first half may have
	for index := range parts {
		if parts[index], err = c.decodePart(index); err != nil {
			return nil, err
		}
		for pictureIndex, picture := range parts[index].runs[videoRunIndex] {
			duration := (picture.DecodeTime - c.StartTime).Truncate(time.Microsecond)
			if pictureIndex > 0 && duration > 0 && duration < min(c.Duration-time.Microsecond, segment.FullDuration-c.Offset) {
				durations = append(durations, duration)
			}
		}
	}
	if durations == nil {
		return nil, nil
	}
	slices.Sort(durations)
	duration, first, second := durations[len(durations)/2], *c, *c
	first.Duration, first.BeforeKeyframe, first.Last = duration, false, false
	second.StartTime, second.Offset, second.Duration, second.Keyframe = c.StartTime+duration, c.Offset+duration, c.Duration-duration, false
	first.Parts, second.Parts = nil, nil
	for _, part := range parts {
		rest := decodedPart{fragmentNumber: part.fragmentNumber}
		for index, run := range part.runs {
			count := 0
			for count < len(run) && run[count].DecodeTime < second.StartTime {
				count++
			}
			part.runs[index], rest.runs = run[:count], append(rest.runs, run[count:])
		}
		first.Parts, second.Parts = append(first.Parts, part.encode()), append(second.Parts, rest.encode())
	}
	first.limitRepeatedSizes()
	second.RepeatedSizes = slices.Clone(c.RepeatedSizes)
	for index, size := range first.RepeatedSizes {
		second.RepeatedSizes[index] -= size
	}
	second.limitRepeatedSizes()
	return []Chunk{first, second}, nil
}

// limitRepeatedSizes follows a change that has shortened c.Parts.
func (c *Chunk) limitRepeatedSizes() {
	c.RepeatedSizes = slices.Clone(c.RepeatedSizes)
	for index, part := range c.Parts[len(c.Parts)-len(c.RepeatedSizes):] {
		c.RepeatedSizes[index] = min(c.RepeatedSizes[index], len(part))
	}
}

// DropPictures removes the pictures of chunks[0] from the rendition at renditionIndex, and those that follow them up to
// its next keyframe or the next layout. It returns their number.
func DropPictures(chunks []Chunk, renditionIndex int) (droppedCount int, err error) {
	for index := 0; index < len(chunks) && chunks[index].Layout == chunks[0].Layout; index++ {
		chunk := &chunks[index]
		part, err := chunk.decodePart(renditionIndex)
		if err != nil {
			return droppedCount, err
		}
		pictures, count := part.runs[videoRunIndex], 0
		for count < len(pictures) && (index == 0 || !pictures[count].Keyframe) {
			count++
		}
		if count > 0 {
			droppedCount, part.runs[videoRunIndex] = droppedCount+count, pictures[count:]
			chunk.Keyframe, chunk.Parts = false, slices.Clone(chunk.Parts)
			chunk.Parts[renditionIndex] = part.encode()
			chunk.limitRepeatedSizes()
		}
		if count < len(pictures) {
			break
		}
	}
	return droppedCount, nil
}
