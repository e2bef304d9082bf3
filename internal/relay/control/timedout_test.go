package control

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestTimedOutBroadcasterCountsUntilItsStreamSettles(t *testing.T) {
	const changeAfter = 3 * time.Second
	for _, test := range []struct {
		state       wire.StreamState
		hasSegments bool
		expected    time.Duration
	}{
		{wire.StateLive, true, changeAfter + statusDelay}, {wire.StateEnded, false, changeAfter + statusDelay},
		{wire.StateLive, false, maxSealDelay}, {wire.StateInterrupted, false, maxSealDelay}, {wire.StateUnknown, false, maxSealDelay},
	} {
		state, expected := test.state, test.expected
		table := live.NewRelayTable(func(string) {})
		stream, timedOut, start := table.Acquire("shop"), new(timedOutBroadcasters), time.Unix(0, 0)
		stream.SetStatus(wire.Status{State: wire.StateLive}) // the origins have not received the close yet
		timedOut.add("shop", start)
		var elapsed time.Duration
		for {
			elapsed += 250 * time.Millisecond
			if timedOut.update(start.Add(elapsed), table, true); timedOut.isEmpty() {
				break
			}
			if elapsed < changeAfter {
				stream.SetStatus(wire.Status{State: wire.StateInterrupted})
			} else {
				stream.SetStatus(wire.Status{State: state})
				if test.hasSegments {
					timedOut.streams["shop"].HandleSegment(&live.Entry{EndedAt: start.Add(elapsed)})
				}
			}
		}
		if elapsed != expected {
			t.Errorf("state %d: the broadcaster counted for %v, expected %v", state, elapsed, expected)
		}
		if stream.TakeDemand(time.Now(), live.Linger{}).Active {
			t.Errorf("state %d: the subscription is still open", state)
		}
	}
}
