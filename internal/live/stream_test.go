package live

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestNewBroadcastKeepsOnlySegmentsOfOneThatItReplacesOnAir(t *testing.T) {
	for state, isKept := range map[wire.StreamState]bool{
		wire.StateLive: true, wire.StateInterrupted: true, wire.StateEnded: false, wire.StateExpired: false,
	} {
		stream := NewOriginTable().Acquire("star")
		stream.SetStatus(onAir)
		publishSegment(stream, 1, 0)
		previous, next := onAir, onAir
		previous.State = state
		next.Broadcast.Epoch = 2
		stream.SetStatus(previous)
		stream.SetStatus(next)
		if isCached := !stream.IsNew(segment.NewSequence(1, 0), 0); isCached != isKept {
			t.Errorf("after state %v, the cache has the previous epoch: %t, expected %t", state, isCached, isKept)
		}
	}
}

type discardingSink struct{}

func (discardingSink) HandleStatus(wire.Status) {}
func (discardingSink) HandleSegment(*Entry)     {}

func TestRewindIsTheCursorOfANewSourceUntilItIsAnswered(t *testing.T) {
	table := NewRelayTable(func(string) {})
	stream, now := table.Acquire("star"), table.Now()
	expectDemand := func(afterIndex uint32, isRewind bool) {
		t.Helper()
		expected := RenditionDemand{Active: true, Cursor: Cursor{After: segment.NewSequence(1, afterIndex)}, Rewind: isRewind}
		if actual := stream.TakeDemand(now, Linger{}).Renditions[0]; actual != expected {
			t.Fatalf("demand is %+v, expected %+v", actual, expected)
		}
	}
	stream.SetStatus(onAir)
	subscription := table.Subscribe("star", Lease{}, discardingSink{})
	subscription.Request(0, 0)
	publishSegment(stream, 1, 5)
	subscription.Request(0, segment.NewSequence(1, 3))
	expectDemand(3, true)
	expectDemand(3, false)
	publishSegment(stream, 1, 4)
	expectDemand(5, false)
}

func TestCursorAheadOfTheStreamIsNotThatOfALaterSource(t *testing.T) {
	table := NewRelayTable(func(string) {})
	stream, now := table.Acquire("star"), table.Now()
	stream.SetStatus(onAir)
	table.Subscribe("star", Lease{}, discardingSink{}).Request(0, segment.NewSequence(1, 1000))
	stream.TakeDemand(now, Linger{})
	publishSegment(stream, 1, 5)
	expected := RenditionDemand{Active: true, Cursor: Cursor{After: segment.NewSequence(1, 5)}}
	if actual := stream.TakeDemand(now, Linger{}).Renditions[0]; actual != expected {
		t.Errorf("demand is %+v, expected %+v", actual, expected)
	}
}
