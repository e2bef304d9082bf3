package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// queueStarts queues and saves a stream.started for each of names.
func queueStarts(t *testing.T, s *state.State, receivers []string, names ...string) {
	update := &state.ShowUpdate{Receivers: receivers, Adopted: map[string]uint32{}, SavesEvents: true}
	for _, name := range names {
		update.Adopted[name] = 1
		update.Changes = append(update.Changes, state.ShowChange{Event: state.Event{Type: state.EventStarted, Stream: name, Show: 1, Epoch: 1}})
	}
	applyCommands(t, s, state.Command{UpdateShows: update})
}

func deliverEvents(t *testing.T, s *state.State, receiver string, count uint64) {
	applyCommands(t, s, state.Command{RecordDelivery: &state.EventDelivery{Receiver: receiver, Next: s.Receivers[receiver] + count}})
}

// requireQueue takes each event as its stream, followed by its original number if it was restored.
func requireQueue(t *testing.T, s *state.State, receiver string, expected ...string) {
	t.Helper()
	var actual []string
	events, _, lostCount := s.ListEvents(receiver, state.MaxQueuedEvents)
	for _, event := range events {
		if event.OriginalNumber != nil {
			event.Stream += fmt.Sprint(*event.OriginalNumber)
		}
		actual = append(actual, event.Stream)
	}
	if !slices.Equal(actual, expected) || lostCount > 0 {
		t.Errorf("receiver %s has events %q and has lost %d, expected %q", receiver, actual, lostCount, expected)
	}
}

func TestUndeliveredEventsOutlastRestores(t *testing.T) {
	s, receivers := createIdentifiedState(t), []string{"slow", "fast"}
	var stored *topology.Checkpoint
	updateOrigin := func() {
		if stored.GetID() != s.Lineage.CheckpointID {
			stored = makeCheckpoint(t, s, stored).Merge(stored)
		}
	}
	for _, names := range [][]string{{"a", "b"}, {"c"}, {"d"}} {
		queueStarts(t, s, receivers, names...)
		updateOrigin()
	}
	deliverEvents(t, s, "slow", 1)
	deliverEvents(t, s, "fast", 3)
	for _, directoryID := range []string{"second", "third"} {
		updateOrigin()
		s = restoreFile(t, stored, directoryID)
		applyCommands(t, s, state.Command{Inherit: &state.Inheritance{Revision: s.Revision + 1<<32}})
		requireQueue(t, s, "slow", "b1", "c2", "d3")
		requireQueue(t, s, "fast", "d3")
	}
	updateOrigin()
	deliverEvents(t, s, "slow", 3)
	deliverEvents(t, s, "fast", 1)
	if updateOrigin(); len(stored.Events.Batches) > 0 {
		t.Errorf("the origin keeps %d batches of delivered events", len(stored.Events.Batches))
	}
}

func TestChangedURLKeepsItsPendingEvents(t *testing.T) {
	s := createIdentifiedState(t)
	queueStarts(t, s, []string{"old"}, "a")
	queueStarts(t, s, []string{"new"}, "b")
	queueStarts(t, s, []string{"new", "added"}, "c")
	requireQueue(t, s, "new", "a", "b", "c")
	requireQueue(t, s, "added", "c")
}
