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
