package control

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestTimedOutBroadcasterCountsUntilItsStreamSettles(t *testing.T) {
	const changeAfter = 3 * time.Second
	for state, expected := range map[wire.StreamState]time.Duration{
		wire.StateLive: changeAfter + statusDelay, wire.StateEnded: changeAfter + statusDelay,
		wire.StateInterrupted: maxSealDelay, wire.StateUnknown: maxSealDelay,
	} {
		table := live.NewRelayTable(func(string) {})
		stream, timedOut, start := table.Acquire("shop"), new(timedOutBroadcasters), time.Unix(0, 0)
		stream.SetStatus(wire.Status{State: wire.StateLive}) // the origins have not received the close yet
		timedOut.add("shop", start)
		var elapsed time.Duration
		for !timedOut.isEmpty() {
			elapsed += 250 * time.Millisecond
			timedOut.update(start.Add(elapsed), table, true)
			if elapsed < changeAfter {
				stream.SetStatus(wire.Status{State: wire.StateInterrupted})
			} else {
				stream.SetStatus(wire.Status{State: state})
			}
		}
		if elapsed != expected {
			t.Errorf("state %d: the broadcaster counted for %v, expected %v", state, elapsed, expected)
		}
		if stream.TakeDemand(time.Now(), 0).Active {
			t.Errorf("state %d: the subscription is still open", state)
		}
	}
}
