package ingest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// tableObserver is what gateways and subscribers know of a table.
type tableObserver struct {
	statuses map[string]wire.Status
	attached map[*attachment]bool
}

// newObservedTable returns a table that admits new broadcasts up to limit.
func newObservedTable(limit float64) (*table, *tableObserver) {
	observer := &tableObserver{statuses: map[string]wire.Status{}, attached: map[*attachment]bool{}}
	return &table{listener: observer, capacity: new(newCapacity(limit/ingestShare + 1e-9)), byName: map[string]*streamState{}}, observer
}

func (o *tableObserver) setStatus(stream *streamState) { o.statuses[stream.name] = stream.Status }
func (o *tableObserver) release(stream *streamState) {
	o.statuses[stream.name] = wire.Status{State: wire.StateUnknown}
}
func (o *tableObserver) fence(fenced *attachment, _ string) { delete(o.attached, fenced) }

func (t *table) makeRequest(name string, epoch uint32, rate float64, arrivedAt time.Time) *attachment {
	stream := t.getStream(name, arrivedAt)
	stream.isLoaded = true
	return &attachment{stream: stream, broadcast: segment.Broadcast{Epoch: epoch}, isAdmitted: true, rate: rate, arrivedAt: arrivedAt}
}

func TestInterruptedBroadcastExpiresAfterGracePeriod(t *testing.T) {
	broadcasts, observer := newObservedTable(1)
	start := time.Unix(0, 0)
	attached := broadcasts.makeRequest("shop", 1, 1, start)
	broadcasts.open(attached, start)
	broadcasts.detach(attached, false, start)
	for _, step := range []struct {
		elapsed      time.Duration
		state        wire.StreamState
		reservedRate float64
	}{{29 * time.Second, wire.StateInterrupted, 1}, {30 * time.Second, wire.StateExpired, 0}, {time.Minute, wire.StateUnknown, 0}} {
		broadcasts.expire(start.Add(step.elapsed))
		if state := observer.statuses["shop"].State; state != step.state || broadcasts.reserved.rate != step.reservedRate {
			t.Fatalf("got state %d and rate %v, expected %+v", state, broadcasts.reserved.rate, step)
		}
	}
	if len(broadcasts.streams) != 0 {
		t.Fatal("the stream is still in the table")
	}
}

func TestTableKeepsInvariantsUnderRandomEvents(t *testing.T) {
	const limit = 3
	for seed := range uint64(2000) {
		random, now := rand.New(rand.NewPCG(seed, 4)), time.Unix(0, 0)
		broadcasts, observer := newObservedTable(limit)
		highestEpochs := map[string]uint32{}
		var attachments []*attachment
		for step := range 100 {
			stream := fmt.Sprint("stream", random.IntN(6))
			switch random.IntN(8) {
			case 0, 1, 2:
				epoch := max(highestEpochs[stream], 2) - 1 + random.Uint32N(3)
				// Each request is the oldest, so the queue never precedes it; see queue_test.go.
				request := broadcasts.makeRequest(stream, epoch, 1, time.Unix(-int64(step), 0))
				request.isResume = random.IntN(4) == 0
				if request.stream.State == wire.StatePending { // as the index read would
					request.stream.lowestEpoch = highestEpochs[stream]
				}
				expected := wire.OpenAccepted
				if epoch < highestEpochs[stream] {
					expected = wire.OpenSuperseded
				} else if !request.isResume && !observer.statuses[stream].State.IsOnAir() && broadcasts.reserved.rate >= limit {
					expected = wire.OpenFull
				}
				if result := broadcasts.open(request, now); result.Outcome != expected {
					t.Fatalf("seed %d: result %+v, expected outcome %d", seed, result, expected)
				} else if result.Outcome == wire.OpenAccepted {
					highestEpochs[stream], observer.attached[request] = epoch, true
					attachments = append(attachments, request)
				}
			case 3, 4, 5:
				if len(attachments) > 0 {
					detached := attachments[random.IntN(len(attachments))]
					detached.isAdmitted = random.IntN(2) == 0
					broadcasts.detach(detached, random.IntN(3) == 0, now)
					delete(observer.attached, detached)
				}
			case 6:
				if state := broadcasts.byName[stream]; state != nil && highestEpochs[stream] > 0 {
					broadcasts.endBroadcast(state, highestEpochs[stream], now)
				}
			case 7:
				now = now.Add(time.Duration(random.IntN(25)) * time.Second)
				broadcasts.expire(now)
			}
			if err := checkTable(broadcasts, observer, highestEpochs); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

func checkTable(broadcasts *table, observer *tableObserver, highestEpochs map[string]uint32) error {
	hasWriter := map[string]bool{}
	for attached := range observer.attached {
		hasWriter[attached.stream.name] = true
		if status := observer.statuses[attached.stream.name]; attached.broadcast.Epoch != highestEpochs[attached.stream.name] || status.State < wire.StateLive {
			return fmt.Errorf("%s has an unfenced writer of epoch %d and status %+v", attached.stream.name, attached.broadcast.Epoch, status)
		}
	}
	onAirCount := 0.0
	for stream, status := range observer.statuses {
		if status.State == wire.StateLive && !hasWriter[stream] {
			return fmt.Errorf("%s is live without a writer", stream)
		}
		if status.State.IsOnAir() {
			onAirCount++
		}
	}
	if onAirCount != broadcasts.reserved.rate {
		return fmt.Errorf("%v broadcasts are on air and %v are reserved", onAirCount, broadcasts.reserved.rate)
	}
	return nil
}

func TestTakeoverMustFitItsGrantsHeadroom(t *testing.T) {
	newBroadcast := func(epoch uint32, lowName string, low, high uint64) segment.Broadcast {
		return segment.Broadcast{Epoch: epoch, Renditions: []segment.Rendition{{Name: lowName, Bitrate: low}, {Name: "high", Bitrate: high}}}
	}
	for name, test := range map[string]struct {
		next          segment.Broadcast
		headroom      auth.Headroom
		isInterrupted bool
		expected      wire.OpenOutcome
	}{
		"no audience":    {newBroadcast(2, "low", 900, 9000), auth.Headroom{}, false, wire.OpenAccepted},
		"same bitrates":  {newBroadcast(2, "low", 100, 900), auth.Headroom{ViewerBitrate: 1, FanOutPercent: 1}, false, wire.OpenAccepted},
		"at both limits": {newBroadcast(2, "low", 150, 950), auth.Headroom{ViewerBitrate: 50, FanOutPercent: 10}, false, wire.OpenAccepted},
		"low exceeds":    {newBroadcast(2, "low", 151, 800), auth.Headroom{ViewerBitrate: 50}, false, wire.OpenFull},
		"high exceeds":   {newBroadcast(2, "low", 100, 951), auth.Headroom{ViewerBitrate: 50}, false, wire.OpenFull},
		"low is renamed": {newBroadcast(2, "other", 100, 900), auth.Headroom{ViewerBitrate: 50}, false, wire.OpenAccepted},
		"low is gone":    {newBroadcast(2, "other", 151, 900), auth.Headroom{ViewerBitrate: 50}, false, wire.OpenFull},
		"a rendition is added": {
			segment.Broadcast{Epoch: 2, Renditions: append(newBroadcast(2, "low", 100, 900).Renditions, segment.Rendition{Name: "top", Bitrate: 9000})},
			auth.Headroom{ViewerBitrate: 1, FanOutPercent: 1}, false, wire.OpenAccepted,
		},
		"reopen":                  {newBroadcast(2, "low", 200, 1800), auth.Headroom{ViewerBitrate: 1}, true, wire.OpenAccepted},
		"reopen beyond a fan-out": {newBroadcast(2, "low", 200, 1800), auth.Headroom{FanOutPercent: 99}, true, wire.OpenFull},
	} {
		broadcasts, observer := newObservedTable(1)
		now := time.Unix(0, 0)
		first, second := broadcasts.makeRequest("shop", 1, 1, now), broadcasts.makeRequest("shop", 2, 1, now)
		first.broadcast, second.broadcast, second.headroom = newBroadcast(1, "low", 100, 900), test.next, test.headroom
		broadcasts.open(first, now)
		if test.isInterrupted {
			broadcasts.detach(first, false, now)
			now = now.Add(failoverPeriod)
		}
		result := broadcasts.open(second, now)
		if isReplaced := observer.statuses["shop"].Broadcast.Epoch == 2; result.Outcome != test.expected || isReplaced != (test.expected == wire.OpenAccepted) {
			t.Errorf("%s: got %+v and status %+v, expected outcome %d", name, result, observer.statuses["shop"], test.expected)
		}
	}
}

func TestEndedInputSupersedesOnlyAnEarlierBroadcast(t *testing.T) {
	for name, test := range map[string]struct {
		firstAge, secondAge time.Duration // the second opens 5 s after the first
		expected            wire.OpenOutcome
	}{
		"running input":       {0, 0, wire.OpenAccepted},
		"earlier broadcast":   {0, 4 * time.Second, wire.OpenAccepted},
		"later broadcast":     {0, 6 * time.Second, wire.OpenSuperseded},
		"earlier ended input": {2 * time.Second, 6 * time.Second, wire.OpenAccepted},
	} {
		broadcasts, _ := newObservedTable(10)
		now := time.Unix(100, 0)
		first, second := broadcasts.makeRequest("shop", 1, 1, now), broadcasts.makeRequest("shop", 2, 1, now)
		first.ladder.EndedInputAge, second.ladder.EndedInputAge = test.firstAge, test.secondAge
		broadcasts.open(first, now)
		if outcome := broadcasts.open(second, now.Add(5*time.Second)).Outcome; outcome != test.expected {
			t.Errorf("%s: the outcome is %v, expected %v", name, outcome, test.expected)
		}
	}
}
