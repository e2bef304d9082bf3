package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// This file keeps undelivered events through a restore. Only those below State.SavedEventEnd are in the checkpoint, so
// receivers that answer at once cause no new checkpoint.

const savedBatchSize = 10_000 // events

// GetEventEnd returns the number of the next event.
func (s *State) GetEventEnd() uint64 { return s.FirstEvent + uint64(len(s.Events)) }

// GetFirstUnsavedEvent returns the lowest number that is neither delivered nor in the checkpoint.
func (s *State) GetFirstUnsavedEvent() uint64 { return max(s.FirstEvent, s.SavedEventEnd) }

// ListUnsavedEvents returns the events from GetFirstUnsavedEvent on. The caller must not modify or retain them.
func (s *State) ListUnsavedEvents() []Event {
	return s.Events[min(s.GetFirstUnsavedEvent(), s.GetEventEnd())-s.FirstEvent:]
}

// saveEvents adds every queued event to the checkpoint.
func (s *State) saveEvents() {
	if first := s.GetFirstUnsavedEvent(); first < s.GetEventEnd() {
		s.appendCheckpointChange(checkpointChange{eventCount: s.GetEventEnd() - first})
		s.SavedEventEnd = s.GetEventEnd()
	}
}

// recordCursorChange follows the change or removal of a receiver's cursor, which was at previous.
func (s *State) recordCursorChange(previous uint64) {
	if previous < s.SavedEventEnd {
		s.recordCheckpointChange()
	}
}

// copySavedEvents returns the checkpoint's events without Batches, and a copy of the last count of them.
func (s *State) copySavedEvents(count uint64) (saved topology.SavedEvents, events []Event) {
	if s.SavedEventEnd <= s.FirstEvent {
		return saved, nil
	}
	events = s.Events[:min(s.SavedEventEnd-s.FirstEvent, uint64(len(s.Events)))]
	events = events[uint64(len(events))-min(count, uint64(len(events))):]
	return topology.SavedEvents{First: s.FirstEvent, Receivers: maps.Clone(s.Receivers)}, slices.Clone(events)
}

// encodeEventBatches returns the batches of events, whose numbers end below end.
func encodeEventBatches(events []Event, end uint64) (batches []topology.EventBatch, err error) {
	first := end - uint64(len(events))
	for chunk := range slices.Chunk(events, savedBatchSize) {
		batch := topology.EventBatch{First: first, End: first + uint64(len(chunk))}
		if batch.Data, err = protocol.EncodeBody(chunk); err != nil {
			return nil, err
		}
		batches, first = append(batches, batch), batch.End
	}
	return batches, nil
}

// restoreEvents queues the saved events in an empty queue. Each keeps the number in its webhook ID.
func (s *State) restoreEvents(saved topology.SavedEvents) error {
	byNumber := map[uint64]Event{}
	for _, batch := range saved.Batches {
		var events []Event
		if err := protocol.DecodeBody(bytes.NewReader(batch.Data), &events); err != nil {
			return fmt.Errorf("events %d to %d: %w", batch.First, batch.End, err)
		}
		for index, event := range events {
			if number := batch.First + uint64(index); number >= saved.First {
				event.OriginalNumber = cmp.Or(event.OriginalNumber, &number)
				byNumber[number] = event
			}
		}
	}
	numbers := slices.Sorted(maps.Keys(byNumber))
	for _, number := range numbers {
		s.Events = append(s.Events, byNumber[number])
	}
	for key, next := range saved.Receivers {
		index, _ := slices.BinarySearch(numbers, next)
		s.setCursor(key, s.FirstEvent+uint64(index))
	}
	s.SavedEventEnd = s.GetEventEnd()
	return nil
}

// renumberEvents makes first the number of the oldest queued event.
func (s *State) renumberEvents(first uint64) {
	for key, next := range s.Receivers {
		s.Receivers[key] = first + max(next, s.FirstEvent) - s.FirstEvent
	}
	s.FirstEvent, s.SavedEventEnd = first, first+s.GetFirstUnsavedEvent()-s.FirstEvent
}
