package fanout

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestEndOfAShow(t *testing.T) {
	ended := wire.Status{State: wire.StateEnded, Broadcast: segment.Broadcast{Epoch: 1}, LastSequence: getSequence(1)}
	nextShow := wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{Epoch: 2}, Show: 2}
	for name, test := range map[string]struct {
		statuses        []wire.Status
		isLastDelivered bool
		expected        string
	}{
		"the status overtakes the last segment": {[]wire.Status{ended}, true, "segment 1, end"},
		"the last segment never arrives":        {[]wire.Status{ended}, false, "gap 1-1, end"},
		"the next show follows at once":         {[]wire.Status{ended, nextShow}, true, "segment 1, end"},
		"the relay has missed the end":          {[]wire.Status{nextShow}, false, "gap 1-4294967295, end"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newVirtualEdge(t, nil)
			v := e.attachViewer(false)
			e.streamParts(0, partsPerSegment)
			for _, status := range test.statuses {
				e.stream.SetStatus(status)
			}
			if e.run(timing.HoleTimeout / 2); test.isLastDelivered {
				e.deliverPart(1, partsPerSegment-1, "")
			}
			e.run(timing.HoleTimeout)
			v.expectRecords("segment 0, " + test.expected)
		})
	}
}

func TestRelayThatHasMissedTheEndSendsTheEndedShowsLastSegment(t *testing.T) {
	e := newVirtualEdge(t, nil)
	v := e.attachViewer(false)
	e.streamParts(0, partsPerSegment)
	e.stream.RecordEndedShow(wire.Status{State: wire.StateEnded, Broadcast: segment.Broadcast{Epoch: 1}, LastSequence: getSequence(1)})
	e.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{Epoch: 2}, Show: 2})
	e.run(timing.HoleTimeout / 2)
	e.deliverPart(1, partsPerSegment-1, "")
	e.run(timing.HoleTimeout)
	v.expectRecords("segment 0, segment 1, end")
}

func TestSegmentThatPrecedesItsEpochsStatusIsHeldBack(t *testing.T) {
	e := newVirtualEdge(t, nil)
	v := e.attachViewer(false)
	e.streamParts(0, partsPerSegment)
	e.deliverPart(1<<32, partsPerSegment-1, "") // the first of epoch 2
	e.run(timing.HoleTimeout)
	v.expectRecords("segment 0")
}
