package fanout

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// newFullEdge returns an edge whose link carries a tenth more than the viewers that it returns.
func newFullEdge(t *testing.T, hasParts bool) (*virtualEdge, []*virtualViewer) {
	const viewerCount, partSize = 100, 1000
	e := newVirtualEdge(t, budget.NewLimiter(1.1*viewerCount*partsPerSegment*float64(budget.GetWireSize(partSize+wire.PartOverhead))))
	e.partSize = partSize
	viewers := make([]*virtualViewer, viewerCount)
	for index := range viewers {
		viewers[index] = e.attachViewer(hasParts)
	}
	e.streamParts(0, 2*partsPerSegment)
	return e, viewers
}

func TestBacklogIsSentOldestSegmentFirst(t *testing.T) {
	for _, hasParts := range []bool{false, true} {
		e, viewers := newFullEdge(t, hasParts)
		e.run(2 * time.Second)
		e.deliverPart(2, partsPerSegment-1, "")
		e.deliverPart(3, partsPerSegment-1, "")
		e.run(time.Second)
		for index, v := range viewers {
			if after := v.position.After.Index(); after < 2 {
				t.Fatalf("hasParts is %v: viewer %d is at segment %d one pass after a stall, expected 2 or more", hasParts, index, after)
			}
		}
		e.run(time.Second)
		for index, v := range viewers {
			if after := v.position.After.Index(); after != 3 {
				t.Fatalf("hasParts is %v: viewer %d is at segment %d two passes after a stall, expected 3", hasParts, index, after)
			}
		}
	}
}

func TestNewcomerCatchesUpWhilePassesAreLong(t *testing.T) {
	e, _ := newFullEdge(t, true)
	for range 8 {
		e.attachViewer(true)
	}
	e.run(time.Second)
	e.deliverPart(2, partsPerSegment-1, "")
	newcomer := e.attachViewer(true)
	e.streamParts(3*partsPerSegment, 9*partsPerSegment)
	if partCount := len(newcomer.parts); partCount < 4*partsPerSegment {
		t.Errorf("the newcomer has %d of %d parts, expected it to be at most 2 s behind; records are %v", partCount, 6*partsPerSegment, newcomer.records)
	}
}

// The link has a tenth to spare, so one segment per pass would leave the viewer two segments behind for 20 s.
func TestMovedViewerReturnsToTheLiveEdgeOnAFullLink(t *testing.T) {
	for _, hasParts := range []bool{false, true} {
		e, viewers := newFullEdge(t, hasParts)
		moved := viewers[0]
		moved.disconnect()
		e.streamParts(2*partsPerSegment, 4*partsPerSegment)
		moved.connect(e)
		e.run(3 * partDuration)
		if after := moved.position.After.Index(); after != 3 {
			t.Errorf("hasParts is %v: the viewer is at segment %d, expected 3; records are %v", hasParts, after, moved.records)
		}
	}
}

func TestIdleUnreachableViewerIsClosedWhileHandoffsReplaceItsHeartbeats(t *testing.T) {
	e := newVirtualEdge(t, nil)
	v := e.attachViewer(false)
	v.isUnreachable = true
	for count := 0; count < 5 && v.closeReason == ""; count++ {
		v.viewer.SendRecord(wire.Handoff{URL: "http://other", Reason: wire.HandoffDrain})
		e.run(time.Second)
	}
	if v.closeReason != CloseUnreachable {
		t.Errorf("close reason is %q, expected %q", v.closeReason, CloseUnreachable)
	}
}

// Rendition 0 is a segment behind rendition 1 when both get the next. Equal shares of the link would let its oldest expire.
func TestBacklogIsSentOldestFirstAcrossGroups(t *testing.T) {
	const viewerCount, segmentSize = 100, 10_000
	e := newVirtualEdge(t, budget.NewLimiter(1.05*viewerCount*float64(budget.GetWireSize(segmentSize))))
	deliver := func(index int, rendition uint8, age time.Duration) {
		prefix := segment.NewSinglePart(newEntry(index, rendition, segmentSize).Segment)
		if err := e.stream.Deliver(e.now, new(wire.NewDelivery(0, age, &prefix, 0)), 0); err != nil {
			t.Fatal(err)
		}
	}
	viewers := make([]*virtualViewer, viewerCount)
	for index := range viewers {
		viewers[index] = &virtualViewer{position: Attachment{ID: uint64(index + 1), Rendition: uint8(index % 2)}}
		viewers[index].connect(e)
	}
	deliver(0, 0, 0)
	deliver(0, 1, 0)
	e.run(time.Second)
	deliver(1, 1, 0)
	e.run(2200 * time.Millisecond)
	deliver(1, 0, 2200*time.Millisecond)
	deliver(2, 0, 1200*time.Millisecond)
	deliver(2, 1, 1200*time.Millisecond)
	e.run(1600 * time.Millisecond)
	for _, v := range viewers {
		v.expectRecords("segment 0, segment 1, segment 2")
	}
}

func TestSegmentThatFillsAHoleIsSentBeforeItsSuccessor(t *testing.T) {
	for _, hasParts := range []bool{false, true} {
		e, viewers := newFullEdge(t, hasParts)
		e.run(2 * time.Second)
		e.deliverPart(3, partsPerSegment-1, "")
		e.run(300 * time.Millisecond)
		e.deliverPart(2, partsPerSegment-1, "")
		for passCount := uint32(1); passCount <= 2; passCount++ {
			e.run(time.Second)
			for index, v := range viewers {
				if after := v.position.After.Index(); after <= passCount {
					t.Fatalf("hasParts is %v: viewer %d is at segment %d after %d passes, expected %d or more", hasParts, index, after, passCount, passCount+1)
				}
			}
		}
	}
}

func TestDeferredRecordWaitsForTheNextWrite(t *testing.T) {
	for expected, causeWrite := range map[string]func(*virtualEdge, *virtualViewer){
		"session, segment 1": func(e *virtualEdge, _ *virtualViewer) { e.deliverPart(1, partsPerSegment-1, "") },
		"session":            func(e *virtualEdge, _ *virtualViewer) { e.run(time.Second) }, // and a heartbeat
		"session, handoff":   func(_ *virtualEdge, v *virtualViewer) { v.viewer.SendRecord(wire.Handoff{}) },
	} {
		e := newVirtualEdge(t, nil)
		v := e.attachViewer(false)
		e.streamParts(0, partsPerSegment)
		v.expectRecords("segment 0")
		v.viewer.DeferRecord(wire.Session{})
		e.run(500 * time.Millisecond)
		v.expectRecords("")
		causeWrite(e, v)
		e.run(100 * time.Millisecond)
		v.expectRecords(expected)
	}
}
