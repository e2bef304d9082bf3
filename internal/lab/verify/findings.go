package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// maxExamples is the number of examples that are kept for each violation.
const maxExamples = 20

// Example is one occurrence of a violation, with the detail needed to debug it.
type Example struct {
	AtS float64 `json:"at_s"`
	// LastAtS is when the last of a viewer's missed segments was due, or 0 if that is unknown.
	LastAtS float64 `json:"last_at_s,omitempty"`
	// Subject is the client or node, such as "viewer 17".
	Subject string `json:"subject"`
	Stream  string `json:"stream,omitempty"`
	Detail  string `json:"detail"`
	// Player is a viewer's kind of player.
	Player scenario.Player `json:"-"`
	// Relays is the client's connection history, oldest first.
	Relays []string `json:"relays,omitempty"`
}

// findings counts violations and keeps the earliest examples of each.
type findings struct {
	Counts   map[Violation]int64
	Examples map[Violation][]Example
}

// addViolation counts a violation at the given instant. It calls describe only if
// the example is kept, so that a run with millions of violations stays cheap.
func (f *findings) addViolation(violation Violation, count int64, at time.Duration, describe func() Example) {
	f.addCount(violation, count)
	if examples := f.Examples[violation]; len(examples) < maxExamples || at.Seconds() < examples[maxExamples-1].AtS {
		example := describe()
		example.AtS = at.Seconds()
		f.addExamples(violation, example)
	}
}

func (f *findings) addCount(violation Violation, count int64) {
	if f.Counts == nil {
		f.Counts = map[Violation]int64{}
	}
	f.Counts[violation] += count
}

func (f *findings) addExamples(violation Violation, added ...Example) {
	if f.Examples == nil {
		f.Examples = map[Violation][]Example{}
	}
	examples := append(f.Examples[violation], added...)
	slices.SortFunc(examples, func(a, b Example) int {
		return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Detail, b.Detail))
	})
	f.Examples[violation] = examples[:min(len(examples), maxExamples)]
}

func (f *findings) merge(other findings) {
	for violation, count := range other.Counts {
		f.addCount(violation, count)
		f.addExamples(violation, other.Examples[violation]...)
	}
}

// attachment is one accepted connection of a client.
type attachment struct {
	Relay string
	// Span.To is never while the connection is open.
	Span interval
	// Lost is true if the connection failed, and false if the client left it.
	Lost bool
}

// maxExampleRelays bounds the connection history in one example.
const maxExampleRelays = 12

func newExample(subject, stream string, attachments []attachment, format string, arguments ...any) Example {
	example := Example{Subject: subject, Stream: stream, Detail: fmt.Sprintf(format, arguments...)}
	for _, entry := range attachments[max(0, len(attachments)-maxExampleRelays):] {
		text := fmt.Sprintf("%s from %s", entry.Relay, formatTime(entry.Span.From))
		if entry.Lost {
			text += ", lost at " + formatTime(entry.Span.To)
		} else if entry.Span.To < never {
			text += " to " + formatTime(entry.Span.To)
		}
		example.Relays = append(example.Relays, text)
	}
	return example
}
