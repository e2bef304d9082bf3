package broadcasting

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// closingDuration is that of the empty chunk which ends a segment early.
const closingDuration = time.Microsecond

// A segment that outgrows its epoch is split. Viewers of parts already have its first chunks, and can neither take them
// again nor decode past an abandoned segment.

// splitSegment ends the segment that is being sent, if there is one, after the chunks that its epoch has taken.
func (m *Machine) splitSegment() error {
	if m.sentCount == 0 {
		return nil
	}
	closing := segment.Chunk{Offset: m.backlog[m.sentCount].Offset, Duration: closingDuration, Last: true}
	closing.Parts = make([][]byte, len(m.backlog[0].Parts))
	if err := m.publisher.Write(closing, 0); err != nil {
		return err
	}
	m.current.splitChunks = slices.Clone(m.backlog[:m.sentCount])
	return m.restartSegment()
}

// continueSplitSegment moves chunk, which has just arrived, into the segment that restartSegment has started.
func (m *Machine) continueSplitSegment(chunk *media.Chunk) {
	if m.splitOffset == 0 {
		return
	}
	chunk.Last = chunk.EndsSegment()
	chunk.Offset -= m.splitOffset
	if chunk.Last {
		m.splitOffset = 0
	}
}

// restartSegment makes a segment of the unsent chunks of the backlog's first one.
func (m *Machine) restartSegment() error {
	chunks, isComplete := m.getFirstSegment()
	first, remainder := &chunks[0], chunks[m.sentCount:]
	if !isComplete {
		m.splitOffset += remainder[0].Offset + closingDuration
	}
	start := &remainder[0]
	start.StartTime += closingDuration
	start.Duration -= closingDuration
	parts := make([][]byte, len(start.Parts))
	for index, fragments := range start.Parts {
		payload, err := media.ParsePayload(first.Parts[index])
		if err != nil {
			return err
		}
		payload.Numbers.Sequence -= m.numberOffset // the packager's number
		header := media.AppendPayloadHeader(nil, payload.Init, start.StartTime, payload.Numbers)
		parts[index] = append(header, fragments...)
	}
	start.Parts = parts
	for index := range remainder {
		remainder[index].Offset = remainder[index].StartTime - start.StartTime
	}
	remainder[len(remainder)-1].Last = isComplete
	m.backlog = slices.Delete(m.backlog, 0, m.sentCount)
	m.sentCount = 0
	m.numberOffset++
	return nil
}

// numberSegment writes the HLS numbers into first, the first chunk of a segment. It is called once for each segment.
func (m *Machine) numberSegment(first *media.Chunk) error {
	payload, err := media.ParsePayload(first.Parts[0])
	if err != nil {
		return err
	}
	if m.firstNumber != 0 {
		number := m.firstNumber - min(m.countStoredOnlySegments(), m.firstNumber)
		m.numberOffset, m.firstNumber = number-payload.Numbers.Sequence, 0
	}
	numbers := media.Numbers{Sequence: payload.Numbers.Sequence + m.numberOffset, Discontinuity: m.discontinuityNumber}
	for _, part := range first.Parts {
		if err := media.SetNumbers(part, numbers); err != nil {
			return err
		}
	}
	return nil
}
