package fanout

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestViewerFinishesItsEpochBeforeItFollowsAnotherLadder(t *testing.T) {
	const nextEpoch = 1 << 32 // added to an index of epoch 1
	f := newFixture(t, nil)
	v := f.attachViewer(0)
	first, last := newEntry(0, 0, 100), newEntry(1, 0, 100)
	f.deliver(first)
	v.expectSegment(first)
	// The status and the added rendition, which has the viewer's former index, overtake the epoch's last segment.
	f.stream.SetStatus(wire.Status{
		State: wire.StateLive, Broadcast: segment.Broadcast{Epoch: 2, Renditions: []segment.Rendition{{Name: "added"}, {Name: "source"}}},
		Previous: segment.Broadcast{Epoch: 1}, PreviousLast: last.Sequence,
	})
	f.deliver(newEntry(nextEpoch, 0, 10))
	f.waitUntil("the viewer waits for the last segment", func() bool { return v.viewer.retryTask.IsWaiting() })
	f.deliver(last)
	v.expectSegment(last)
	f.waitUntil("the viewer has moved", func() bool { return v.viewer.GetRendition() == 1 })
	source := newEntry(nextEpoch, 1, 100)
	f.deliver(source)
	gap, err := wire.ParseGap(v.expectRecord(wire.TypeGap))
	if expected := (segment.Gap{First: last.Sequence + 1, Last: source.Sequence - 1, Reason: segment.GapRestart}); err != nil || gap != expected {
		t.Errorf("got the gap %+v with error %v, expected %+v", gap, err, expected)
	}
	v.expectSegment(source)
}
