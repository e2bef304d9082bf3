package state_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func makeOrder(action state.RecordingAction, show uint32, span segment.Span) state.Command {
	recording := topology.Recording{Show: show, Span: span}
	return state.Command{OrderRecording: &state.RecordingOrder{Stream: "shop", Action: action, Recording: recording}}
}

func makeClip(epoch, index uint32) segment.Span {
	return segment.Span{First: segment.NewSequence(epoch, index), Last: segment.NewSequence(epoch, index+20)}
}

func TestOrdersReachOriginsAndARestoredDirectory(t *testing.T) {
	s := createIdentifiedState(t)
	stored := makeCheckpoint(t, s, nil)
	first, second := segment.NewEpochSpan(1, 1), segment.NewEpochSpan(2, 3)
	for _, command := range []state.Command{
		makeOrder(state.KeepClip, 1, makeClip(1, 0)), makeOrder(state.KeepClip, 1, makeClip(1, 5)),
		makeOrder(state.KeepClip, 1, makeClip(1, 5)), makeOrder(state.KeepClip, 2, makeClip(3, 0)),
		makeOrder(state.KeepShow, 1, first), makeOrder(state.KeepShow, 2, second),
		makeOrder(state.DeleteShow, 2, second),
		makeOrder(state.ReleaseClip, 0, makeClip(1, 0)),
	} {
		applyCommands(t, s, command)
		stored = makeCheckpoint(t, s, stored).Merge(stored)
	}
	expected := topology.RecordingOrders{
		DeletedShows: []topology.Recording{{Show: 2, Span: second}},
		KeptShows:    []topology.Recording{{Show: 1, Span: first}},
		Clips:        []topology.Recording{{Show: 1, Span: makeClip(1, 5)}},
	}
	restored := restoreFile(t, stored, "second")
	if actual := restored.Deletions["shop"].GetOrders(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the orders are %+v, expected %+v", actual, expected)
	}
	if err := restored.Apply(makeOrder(state.KeepClip, 2, makeClip(2, 0))).Err; !errors.Is(err, state.ErrNotFound) {
		t.Errorf("a clip of a deleted show returned %v, expected ErrNotFound", err)
	}
}

func TestClipsOfAStreamAreBounded(t *testing.T) {
	s := createIdentifiedState(t)
	applyCommands(t, s, state.Command{Open: &state.Open{Stream: "shop"}})
	for index := range uint32(state.MaxStreamKeptCount) {
		applyCommands(t, s, makeOrder(state.KeepClip, 1, makeClip(1, index)))
	}
	if err := s.Apply(makeOrder(state.KeepShow, 1, segment.NewEpochSpan(1, 1))).Err; !errors.Is(err,
		state.ErrConflict) {
		t.Errorf("an order above the limit returned %v, expected ErrConflict", err)
	}
	applyCommands(t, s, makeOrder(state.KeepClip, 1, makeClip(1, 0)), state.Command{DeleteRecordings: new("shop")})
	if count := s.Deletions["shop"].GetOrders().Count(); count != 0 {
		t.Errorf("the deletion of the stream has left %d orders", count)
	}
}
