package upstream

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// exhaustBudget puts n in the recovery from a shared cut, with a balance that pays for nothing.
func (n *node) exhaustBudget() {
	r := &n.router.recovery
	r.sharedCutAt, r.congestedAt, r.balance = n.now, n.now, -1e9
	n.run(timing.RouteTickInterval)
}

// moveSlots gives the slots of holder to successor, as the directory does to balance them.
func (n *network) moveSlots(holder, successor *node) {
	view := *n.view
	view.LastToken++
	for group := range view.Groups {
		view.Groups[group] = slices.Clone(view.Groups[group])
		for index, slot := range view.Groups[group] {
			if slot.Holder == holder.ID {
				view.Groups[group][index] = topology.Slot{ID: slot.ID, Holder: successor.ID, Token: view.LastToken}
			}
		}
	}
	n.view = &view
	for _, each := range n.nodes {
		each.applyView(&view)
	}
}

func TestSlotMoveLosesNothingWithAnEmptyBudget(t *testing.T) {
	runWithBothGranularities(t, func(t *testing.T, hasParts bool) {
		for offset := time.Duration(0); offset < time.Second; offset += stepDuration {
			n := newNetwork(t, 1)
			v, parent := n.startViewer(hasParts)
			v.exhaustBudget()
			n.run(offset)
			n.moveSlots(parent, getOtherParent(parent))
			n.run(3 * time.Second)
			v.expectSources(getOtherParent(parent).ID)
			v.expectAllMedia(2 * idleDelay)
		}
	})
}

// A viewer's rendition gets another index with the new ladder. Its relay learns that with the epoch's first segment.
func TestLadderChangeLosesNothingWithAnEmptyBudget(t *testing.T) {
	first := segment.NewSequence(2, 0)
	next := testBroadcast
	next.Epoch, next.Renditions = 2, []segment.Rendition{{Name: "low", Bitrate: 4000}, testBroadcast.Renditions[0]}
	for _, isHLS := range []bool{false, true} {
		n := newNetwork(t, 1)
		v, _ := n.startViewer(false)
		v.exhaustBudget()
		n.isCapturing = false
		cursor := v.segments[len(v.segments)-1].Sequence
		for _, hall := range n.nodes[:2] {
			hall.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: next, PreviousLast: cursor})
			segments := segment.Set{{Sequence: first}, {Sequence: first, Rendition: 1}}
			hall.stream.PublishParts(segment.NewSingleParts(segments), 0)
		}
		n.run(idleDelay)
		if isHLS {
			cursor = live.OldestCursor
		}
		v.subscription.Request(1, cursor)
		v.subscription.Cancel(0)
		n.run(idleDelay)
		if last := v.segments[len(v.segments)-1]; last.Sequence != first || last.Rendition != 1 {
			t.Errorf("after cursor %v, the last segment is %v of rendition %d, expected %v of 1",
				cursor, last.Sequence, last.Rendition, first)
		}
	}
}

func TestEmptyBudgetPaysForNoSegmentBeforeTheLatest(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	v.exhaustBudget()
	p, latest := v.router.routesByName[testStream].paths[0], v.segments[len(v.segments)-1].Sequence
	demand := live.RenditionDemand{Active: true, Cursor: live.Cursor{After: live.OldestCursor}}
	const overdue = timing.NominalSegmentDuration + timing.SegmentStallMargin
	for delay, expected := range map[time.Duration]segment.Sequence{0: latest - 1, overdue: live.FutureCursor} {
		if cursor := v.router.limitCursor(p, demand, true, n.now.Add(delay)); cursor.After != expected {
			t.Errorf("after a silence of %v, the cursor is %v, expected %v", delay, cursor.After, expected)
		}
	}
}
