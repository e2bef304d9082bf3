// Package webhook tells HTTP receivers when streams start, end and lose their input. See docs/operations.md.
package webhook

import (
	"fmt"
	"time"
)

// The values of Event.Type.
const (
	TypeStarted   = "stream.started"
	TypeUnhealthy = "stream.unhealthy" // no origin receives the stream's input
	TypeRecovered = "stream.recovered"
	TypeEnded     = "stream.ended"
)

// endDelay outlasts the pause in reports between an origin's restart and its broadcasters' return.
const endDelay = 3 * time.Second

// Event is one change of one broadcast.
type Event struct {
	// ID is the same in every attempt to deliver the event.
	ID     string    `json:"id"`
	Type   string    `json:"type"`
	Stream string    `json:"stream"`
	Epoch  uint32    `json:"epoch"`
	Time   time.Time `json:"time"`
}

// Broadcast is what the origins report about an open stream.
type Broadcast struct {
	Stream      string
	Epoch       uint32
	Interrupted bool
}

type observation struct {
	Broadcast
	seenAt time.Time
}

// Detector turns successive lists of open broadcasts into events. It is pure, and serves one leadership term.
type Detector struct {
	earlierEpochs map[string]uint32
	firstListAt   time.Time
	open          map[string]observation
}

// adoptionPeriod is how long a new leader takes to hear of the broadcasts that were already open.
const adoptionPeriod = 15 * time.Second

// NewDetector takes each stream's epoch at the start of the term. Those broadcasts were an earlier leader's to announce.
func NewDetector(earlierEpochs map[string]uint32) *Detector {
	return &Detector{earlierEpochs: earlierEpochs, open: map[string]observation{}}
}

// DetectEvents returns the changes since the last call. The events of one stream are in order.
func (d *Detector) DetectEvents(now time.Time, broadcasts []Broadcast) (events []Event) {
	if d.firstListAt.IsZero() {
		d.firstListAt = now
	} else if now.Sub(d.firstListAt) > adoptionPeriod {
		d.earlierEpochs = nil
	}
	addEvent := func(eventType string, broadcast Broadcast) {
		id := fmt.Sprintf("%s/%d/%s/%d", broadcast.Stream, broadcast.Epoch, eventType, now.UnixMilli())
		events = append(events, Event{ID: id, Type: eventType, Stream: broadcast.Stream, Epoch: broadcast.Epoch, Time: now.UTC()})
	}
	for _, broadcast := range broadcasts {
		previous, wasOpen := d.open[broadcast.Stream]
		if wasOpen && previous.Epoch != broadcast.Epoch {
			addEvent(TypeEnded, previous.Broadcast)
			previous, wasOpen = observation{}, false
		}
		if !wasOpen && broadcast.Epoch > d.earlierEpochs[broadcast.Stream] {
			addEvent(TypeStarted, broadcast)
		}
		if broadcast.Interrupted && !previous.Interrupted {
			addEvent(TypeUnhealthy, broadcast)
		} else if previous.Interrupted && !broadcast.Interrupted {
			addEvent(TypeRecovered, broadcast)
		}
		d.open[broadcast.Stream] = observation{broadcast, now}
	}
	for stream, previous := range d.open {
		if now.Sub(previous.seenAt) >= endDelay {
			addEvent(TypeEnded, previous.Broadcast)
			delete(d.open, stream)
		}
	}
	return events
}
