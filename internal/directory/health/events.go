package health

import (
	"container/list"
	"slices"

	"github.com/vokalo-live/vokalo/client/admin"
)

const (
	maxEventsPerStream = 32
	// maxEventsPerMessage keeps a repeated event, such as a refused key, from displacing the others.
	maxEventsPerMessage = 8
	// maxEventCount bounds the store at about 50 MB.
	maxEventCount = 150_000
)

type streamEvents struct {
	stream string
	events []admin.Event // in order of arrival
}

// EventStore keeps each stream's latest events. When it is full, it forgets the stream with the oldest last event.
// Its zero value is ready. It is not safe for concurrent use.
type EventStore struct {
	byStream   map[string]*list.Element
	byRecency  list.List // of *streamEvents, the latest last
	eventCount int
}

// Add reports whether event is new. A heartbeat can arrive twice.
func (s *EventStore) Add(stream string, event admin.Event) (isNew bool) {
	element := s.byStream[stream]
	if element == nil {
		if s.byStream == nil {
			s.byStream = map[string]*list.Element{}
		}
		element = s.byRecency.PushBack(&streamEvents{stream: stream})
		s.byStream[stream] = element
	}
	s.byRecency.MoveToBack(element)
	entry := element.Value.(*streamEvents)
	if slices.Contains(entry.events, event) {
		return false
	}
	if removedIndex := entry.findDisplaced(event.Message); removedIndex >= 0 {
		if event.Time.Before(entry.events[removedIndex].Time) && event.Node == entry.events[removedIndex].Node {
			return false // another journal repeats one that was displaced
		}
		entry.events = slices.Delete(entry.events, removedIndex, removedIndex+1)
		s.eventCount--
	}
	entry.events = append(entry.events, event)
	for s.eventCount++; s.eventCount > maxEventCount; {
		oldest := s.byRecency.Remove(s.byRecency.Front()).(*streamEvents)
		delete(s.byStream, oldest.stream)
		s.eventCount -= len(oldest.events)
	}
	return true
}

// findDisplaced returns the index of the event that another of message replaces, or -1. That is the oldest of the most
// frequent message.
func (e *streamEvents) findDisplaced(message string) int {
	counts, highestCount := map[string]int{}, 0
	for _, event := range e.events {
		counts[event.Message]++
		highestCount = max(highestCount, counts[event.Message])
	}
	return slices.IndexFunc(e.events, func(event admin.Event) bool {
		if counts[message] == maxEventsPerMessage {
			return event.Message == message
		}
		return len(e.events) == maxEventsPerStream && counts[event.Message] == highestCount
	})
}

// List returns a copy of stream's events, the latest first.
func (s *EventStore) List(stream string) []admin.Event {
	events := []admin.Event{}
	if element := s.byStream[stream]; element != nil {
		events = append(events, element.Value.(*streamEvents).events...)
	}
	slices.Reverse(events)
	slices.SortStableFunc(events, func(a, b admin.Event) int { return b.Time.Compare(a.Time) })
	return events
}
