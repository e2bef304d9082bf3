package encoder

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
)

// closingDuration is that of the empty chunk which ends a segment early.
const closingDuration = time.Microsecond

// A segment that outgrows its epoch is split. Viewers of parts already have its first chunks, and can neither take them
// again nor decode past an abandoned segment.

// closeSegment ends the segment that is being sent, if there is one, after the chunks that its epoch has taken.
func (b *broadcaster) closeSegment() error {
	if b.sentCount == 0 {
		return nil
	}
	b.storage.addSegment(b.backlog[b.sentCount].Offset)
	emptyParts := make([][]byte, len(b.backlog[0].Parts))
	return b.writeToPublisher(client.Chunk{Duration: closingDuration, Last: true, Parts: emptyParts})
}

// restartSegment makes a segment of what closeSegment has left of chunks, which is the backlog's first segment.
func (b *broadcaster) restartSegment(chunks []media.Chunk) error {
	if b.sentCount == 0 {
		return nil
	}
	first, remainder := &chunks[0], chunks[b.sentCount:]
	start := &remainder[0]
	start.StartTime += closingDuration
	start.Duration -= closingDuration
	parts := make([][]byte, len(start.Parts))
	for index, fragments := range start.Parts {
		payload, err := media.ParsePayload(first.Parts[index])
		if err != nil {
			return err
		}
		payload.Numbers.Sequence -= b.numberOffset // the packager's number
		header := media.AppendPayloadHeader(nil, payload.Init, start.StartTime, payload.Numbers)
		parts[index] = append(header, fragments...)
	}
	start.Parts = parts
	for index := range remainder {
		remainder[index].Offset = remainder[index].StartTime - start.StartTime
	}
	remainder[len(remainder)-1].Last = true
	b.backlog = slices.Delete(b.backlog, 0, b.sentCount)
	b.sentCount = 0
	b.numberOffset++
	return nil
}

// numberSegment writes the HLS numbers into first, the first chunk of a segment. It is called once for each segment.
func (b *broadcaster) numberSegment(first *media.Chunk) error {
	payload, err := media.ParsePayload(first.Parts[0])
	if err != nil {
		return err
	}
	if b.firstNumber != 0 {
		number := b.firstNumber - min(b.countStoredOnlySegments(), b.firstNumber)
		b.numberOffset, b.firstNumber = number-payload.Numbers.Sequence, 0
	}
	numbers := media.Numbers{Sequence: payload.Numbers.Sequence + b.numberOffset, Discontinuity: b.discontinuityNumber}
	for _, part := range first.Parts {
		if err := media.SetNumbers(part, numbers); err != nil {
			return err
		}
	}
	return nil
}
