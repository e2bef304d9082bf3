package ingest

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// makeTakeover opens epoch 1, and returns it with a request for epoch 2 at twice the bitrate.
func (t *table) makeTakeover(now time.Time) (onAir, takeover *attachment) {
	onAir, takeover = t.makeRequest("shop", 1, 1, now), t.makeRequest("shop", 2, 2, now)
	onAir.broadcast.Renditions = []segment.Rendition{{Name: "source", Bitrate: 100}}
	takeover.broadcast.Renditions, takeover.isAdmitted = []segment.Rendition{{Name: "source", Bitrate: 200}}, false
	t.open(onAir, now)
	return onAir, takeover
}

func TestTakeoverThatTheOtherHallRefusesChangesNothing(t *testing.T) {
	for _, expected := range []wire.StreamState{wire.StateLive, wire.StateInterrupted} {
		broadcasts, _ := newObservedTable(10)
		now := time.Unix(0, 0)
		onAir, takeover := broadcasts.makeTakeover(now)
		if expected == wire.StateInterrupted {
			broadcasts.detach(onAir, false, now)
		}
		if result := broadcasts.open(takeover, now); result.Outcome != wire.OpenAccepted {
			t.Fatalf("result = %+v, expected an acceptance", result)
		}
		broadcasts.detach(takeover, true, now)
		if stream := onAir.stream; stream.State != expected || stream.lowestEpoch != 1 || broadcasts.reserved.rate != 1 {
			t.Errorf("state %d, lowest epoch %d and reserved rate %v, expected %d, 1 and 1", stream.State, stream.lowestEpoch, broadcasts.reserved.rate, expected)
		}
	}
}

func TestReconnectExceedsViewerHeadroomOnlyWithoutAlternative(t *testing.T) {
	for name, test := range map[string]struct {
		interruption time.Duration
		acceptsLower bool
		expected     wire.OpenOutcome
	}{
		"during a failover": {time.Second, false, wire.OpenFull},
		"able to start low": {10 * time.Second, true, wire.OpenFull},
		"no other video":    {10 * time.Second, false, wire.OpenAccepted},
	} {
		broadcasts, _ := newObservedTable(10)
		now := time.Unix(0, 0)
		onAir, reconnect := broadcasts.makeTakeover(now)
		broadcasts.detach(onAir, false, now)
		reconnect.headroom.ViewerBitrate, reconnect.ladder.AcceptLower = 50, test.acceptsLower
		if result := broadcasts.open(reconnect, now.Add(test.interruption)); result.Outcome != test.expected {
			t.Errorf("%s: result = %+v, expected outcome %d", name, result, test.expected)
		}
		if (reconnect.warning != "") != (test.expected == wire.OpenAccepted) {
			t.Errorf("%s: warning = %q, expected one only with an acceptance", name, reconnect.warning)
		}
	}
}

func TestRefusedTakeoverFencesNobodyAtARestartedHall(t *testing.T) {
	broadcasts, _ := newObservedTable(10)
	now := time.Unix(0, 0)
	onAir, takeover := broadcasts.makeRequest("shop", 1, 1, now), broadcasts.makeRequest("shop", 2, 2, now)
	onAir.isResume, takeover.isAdmitted, takeover.isTakeover = true, false, true
	broadcasts.open(takeover, now)
	broadcasts.detach(takeover, true, now)
	if result := broadcasts.open(onAir, now); result.Outcome != wire.OpenAccepted {
		t.Errorf("the earlier epoch got %+v, expected an acceptance", result)
	}
}

func TestTakeoverOnStandbyLeavesANumberForASegmentAboutToEnd(t *testing.T) {
	for age, expected := range map[time.Duration]uint64{100 * time.Millisecond: 1, 950 * time.Millisecond: 2} {
		broadcasts, _ := newObservedTable(10)
		now := time.Unix(0, 0)
		_, takeover := broadcasts.makeTakeover(now)
		takeover.stream.live = live.NewOriginTable().Acquire("shop")
		last := segment.Set{{Sequence: segment.NewSequence(1, 0)}}
		last[0].Payload = media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), 0, media.Numbers{})
		takeover.stream.live.PublishParts(segment.NewSingleParts(last), age)
		now = takeover.stream.live.GetNewestEntry(0).ArrivedAt
		broadcasts.open(takeover, now)
		var writer timeline.Writer
		writer.Inform(timeline.Clock{Local: now}, nil, takeover.describeTimeline(now).Tail)
		if number, _ := writer.GetFirstNumbers(now, 2); number != expected {
			t.Errorf("%v after segment 0 the first number is %d, expected %d", age, number, expected)
		}
	}
}

func TestEndWaitsForATakeoverOnStandby(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		broadcasts, _ := newObservedTable(10)
		now := time.Unix(0, 0)
		onAir, takeover := broadcasts.makeTakeover(now)
		stream := onAir.stream
		broadcasts.open(takeover, now)
		if broadcasts.detach(onAir, true, now) || stream.State != wire.StateLive {
			t.Fatalf("the replaced broadcaster has moved the stream to state %d", stream.State)
		}
		if !isRefused {
			broadcasts.attach(takeover, now)
		}
		if hasEnded := broadcasts.detach(takeover, isRefused, now); hasEnded != isRefused || (stream.endedEpoch == 1) != isRefused {
			t.Errorf("isRefused %t: hasEnded is %t, and the ended epoch %d", isRefused, hasEnded, stream.endedEpoch)
		}
	}
}
