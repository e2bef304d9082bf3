package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// feed is one stream's viewers on one worker.
type feed struct {
	worker *Worker
	name   string
	// subscription reports the status and complete segments, and partSubscription parts; it is nil until a viewer needs them.
	subscription, partSubscription *live.Subscription
	status                         wire.Status
	epochAt                        time.Time                         // when status first had its epoch
	ended                          wire.Status                       // the latest that was not on air
	endedAt                        time.Time                         // when ended began
	groups                         [2 * segment.MaxRenditions]*group // by getGroupIndex
	viewerCount                    int
}

func getGroupIndex(rendition uint8, hasParts bool) int {
	if hasParts {
		return segment.MaxRenditions + int(rendition)
	}
	return int(rendition)
}

// group is the viewers of one rendition that get segments, or those that get parts, in a ring.
// Each new segment or part starts a pass around the ring from where the last one stopped, so
// a viewer's position in the send order, and with it the spacing of its records, stays stable.
type group struct {
	rendition  uint8
	hasParts   bool
	window     live.Window
	latestPart partRecord
	next       *Viewer // nil if the ring is empty
	userCount  int     // viewers in the ring, or waiting to be upgraded into it
	generation uint32  // counts arrivals; a pass ends at a viewer that has seen the current one

	task     delivery.Task // serves the next viewer
	deadline time.Time     // of task
	isInPass bool
	// oldestEndedAt is the result of findOldestDue for the next oldestTurnCount turns.
	oldestEndedAt   time.Time
	oldestTurnCount int
}

// partRecord is the record of an entry's last part, which most viewers of a pass are sent.
type partRecord struct {
	entry  *live.Entry
	record []byte // never modified
}

func (g *group) getLatestPartRecord(entry *live.Entry) []byte {
	if g.latestPart.entry != entry {
		part := entry.GetPart(len(entry.Boundaries) - 1)
		g.latestPart = partRecord{entry, wire.AppendPart(make([]byte, 0, wire.PartOverhead), &part)}
	}
	return g.latestPart.record
}

// HandleStatus implements live.Sink.
func (f *feed) HandleStatus(status wire.Status) { f.worker.Post(func() { f.applyStatus(status) }) }

// HandleSegment implements live.Sink.
func (f *feed) HandleSegment(entry *live.Entry) {
	f.worker.Post(func() { f.applyEntry(entry, false) })
}

// partSink is the sink of a feed's partSubscription.
type partSink struct{ *feed }

// HandleStatus implements live.Sink. The feed's other subscription reports the status.
func (partSink) HandleStatus(wire.Status) {}

// HandleParts implements live.PartSink.
func (s partSink) HandleParts(entry *live.Entry, _ int) {
	s.worker.Post(func() { s.applyEntry(entry, true) })
}

func (f *feed) closeSubscriptions() {
	f.subscription.Close()
	if f.partSubscription != nil {
		f.partSubscription.Close()
	}
}

func (f *feed) applyStatus(status wire.Status) {
	if status.State <= wire.StateUnknown {
		return
	}
	isNewEpoch := status.Broadcast.Epoch > f.status.Broadcast.Epoch
	if !status.State.IsOnAir() {
		if f.ended = status; isNewEpoch || f.status.State.IsOnAir() {
			f.endedAt = f.worker.table.Now()
		}
	} else if !status.FollowsShowOf(f.ended.Broadcast.Epoch) {
		f.ended = wire.Status{} // its show continues
	}
	if ended := f.worker.table.PeekEndedShow(f.name); status.State.IsOnAir() && ended.Broadcast.Epoch > f.ended.Broadcast.Epoch {
		f.ended, f.endedAt = ended, f.worker.table.Now()
	}
	f.status = status
	if isNewEpoch {
		f.epochAt = f.worker.table.Now()
	} else if status.State.IsOnAir() {
		return
	}
	for _, g := range f.groups {
		if g == nil || g.next == nil {
			continue
		}
		f.worker.schedule(g.next)
		for v := g.next.ringNext; v != g.next; v = v.ringNext {
			f.worker.schedule(v)
		}
	}
}

// findEnd returns the last sequence of the show of epoch, if a viewer in epoch has no later broadcast to follow.
func (f *feed) findEnd(epoch uint32) (last segment.Sequence, isOver bool) {
	switch {
	case !f.status.FollowsShowOf(epoch):
		return f.status.LastSequence, !f.status.State.IsOnAir() && f.status.State > wire.StateUnknown && epoch == f.status.Broadcast.Epoch
	case f.ended.Broadcast.Epoch >= epoch:
		return f.ended.LastSequence, true
	}
	return segment.NewSequence(f.status.Show, 0) - 1, true
}

func (f *feed) applyEntry(entry *live.Entry, hasParts bool) {
	g := f.groups[getGroupIndex(entry.Rendition, hasParts)]
	if g != nil && g.window.Insert(entry, f.worker.table.Now()) {
		f.worker.startPass(g)
	}
}

// acquireGroup returns the group of rendition, with its segments above after on their way.
func (f *feed) acquireGroup(rendition uint8, hasParts bool, after segment.Sequence) *group {
	index := getGroupIndex(rendition, hasParts)
	if f.groups[index] == nil {
		g := &group{rendition: rendition, hasParts: hasParts, generation: 1}
		g.task.Run = func(now time.Time) { f.worker.advancePass(g, now) }
		f.groups[index] = g
	}
	if !hasParts {
		f.subscription.Request(rendition, after)
	} else {
		if f.partSubscription == nil {
			f.partSubscription = f.worker.table.Subscribe(f.name, live.Lease{}, partSink{f})
		}
		f.partSubscription.RequestParts(rendition, after)
	}
	f.groups[index].userCount++
	return f.groups[index]
}

func (f *feed) releaseGroup(g *group) {
	if g.userCount--; g.userCount > 0 {
		return
	}
	f.groups[getGroupIndex(g.rendition, g.hasParts)] = nil
	if g.hasParts {
		f.partSubscription.Cancel(g.rendition)
	} else {
		f.subscription.Cancel(g.rendition)
	}
}

// insert puts v last in the order of the current or next pass.
func (g *group) insert(v *Viewer, now time.Time) {
	v.group, v.generation, v.cursor.joinedAt = g, 0, now
	if g.next == nil {
		g.next, v.ringPrevious, v.ringNext = v, v, v
		return
	}
	v.ringPrevious, v.ringNext = g.next.ringPrevious, g.next
	v.ringPrevious.ringNext, v.ringNext.ringPrevious = v, v
}

func (g *group) remove(v *Viewer) {
	v.ringPrevious.ringNext, v.ringNext.ringPrevious = v.ringNext, v.ringPrevious
	if v.ringNext == v {
		g.next = nil
	} else if g.next == v {
		g.next = v.ringNext
	}
	v.ringPrevious, v.ringNext = nil, nil
}

// takeNext returns the next viewer of the pass, or nil once it is complete.
func (g *group) takeNext() *Viewer {
	v := g.next
	if v == nil || v.generation == g.generation {
		return nil
	}
	v.generation, g.next = g.generation, v.ringNext
	g.oldestTurnCount--
	prefetchViewers(g.next)
	return v
}

// prefetchViewers loads one more level of the objects of first and of its successors; see package prefetch.
func prefetchViewers(first *Viewer) {
	second := first.ringNext
	third := second.ringNext
	prefetch.LoadObject(third.ringNext)
	prefetch.LoadObject(third.exchange)
	second.exchange.PrefetchConnection()
	first.exchange.PrefetchSocket()
}

// findOldestDue returns the end of capture of the oldest segment that waits only for the pass, or the zero time.
// It walks the ring about once per pass.
func (g *group) findOldestDue(now time.Time) time.Time {
	if g.oldestTurnCount > 0 {
		return g.oldestEndedAt
	}
	oldestCursor := g.window.GetNewest()
	for v, turnCount := g.next, 1; v != nil && (v != g.next || turnCount == 1); v, turnCount = v.ringNext, turnCount+1 {
		if v.cursor.sequence <= oldestCursor && v.keepsUp(now) {
			oldestCursor, g.oldestTurnCount = v.cursor.sequence, turnCount
		}
	}
	if index := g.window.FindAfter(oldestCursor); index < len(g.window) {
		g.oldestEndedAt = g.window[index].EndedAt
	} else {
		g.oldestEndedAt, g.oldestTurnCount = time.Time{}, g.userCount
	}
	return g.oldestEndedAt
}
