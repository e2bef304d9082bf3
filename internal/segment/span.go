package segment

import (
	"fmt"
	"math"
)

// Span is the segments of one stream from First to Last, across epochs. Its text, such as 3.120-4.19, is a clip's ID.
type Span struct{ First, Last Sequence }

// NewEpochSpan returns the span of the whole epochs from first to last.
func NewEpochSpan(first, last uint32) Span {
	return Span{NewSequence(first, 0), NewSequence(last, math.MaxUint32)}
}

// ParseSpan reverses Span.String, and accepts no other spelling.
func ParseSpan(text string) (Span, error) {
	var firstEpoch, firstIndex, lastEpoch, lastIndex uint32
	fmt.Sscanf(text, "%d.%d-%d.%d", &firstEpoch, &firstIndex, &lastEpoch, &lastIndex) // the comparison finds an error
	span := Span{NewSequence(firstEpoch, firstIndex), NewSequence(lastEpoch, lastIndex)}
	if span.String() != text || firstEpoch == 0 || span.First > span.Last {
		return Span{}, fmt.Errorf("the clip ID is %.60q, expected EPOCH.INDEX-EPOCH.INDEX in ascending order", text)
	}
	return span, nil
}

func (s Span) String() string { return s.First.String() + "-" + s.Last.String() }

// MarshalText implements encoding.TextMarshaler.
func (s Span) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Span) UnmarshalText(text []byte) (err error) {
	*s, err = ParseSpan(string(text))
	return err
}

// Contains reports whether all of other is within s.
func (s Span) Contains(other Span) bool { return s.First <= other.First && other.Last <= s.Last }

// Overlaps reports whether s and other share a sequence.
func (s Span) Overlaps(other Span) bool { return s.First <= other.Last && other.First <= s.Last }

// WidenToEpochs returns the whole epochs of s.
func (s Span) WidenToEpochs() Span { return NewEpochSpan(s.First.Epoch(), s.Last.Epoch()) }
