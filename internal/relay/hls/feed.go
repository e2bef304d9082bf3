package hls

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// endDelay lets the last segments arrive after the status that ends their broadcast.
	endDelay = 500 * time.Millisecond
	// storeTimeout without a request stops pulling a rendition.
	storeTimeout = 16 * time.Second
	// stallTimeout without a segment means that players have nothing to fetch.
	stallTimeout = 2 * time.Second
)

// snapshot is one immutable version of a feed. Any event that a request may wait for makes a new one.
type snapshot struct {
	status  wire.Status     // its Broadcast is the show's latest, and has no renditions until there is one
	ladder  playlist.Ladder // of status.Broadcast
	items   []*playlist.Item
	open    *playlist.Item
	isEnded bool
	ladderHistory
	// successor is the latest on-air status that came too late for the feed, or is of a later show; otherwise nil.
	successor *wire.Status
	showEnds  []wire.ShowEnd // see live.ShowEndSink
	// isExpired: the feed has ended, and has dropped its media.
	isExpired bool
	// hasDiverged is playlist.Window.HasDiverged.
	hasDiverged bool
	// inventories of items, by rendition.
	inventories [segment.MaxRenditions]inventory
	// shared has the responses that suit more than one request, such as the playlists by sharedKey.
	shared sync.Map
}

// share returns the snapshot's response for key, which the first request builds.
func (s *snapshot) share(key any, build func() *response) *response {
	answer, isFound := s.shared.Load(key)
	if !isFound {
		answer, _ = s.shared.LoadOrStore(key, build())
	}
	return answer.(*response)
}

// isMissing is playlist.Media.IsMissing.
func (s *snapshot) isMissing(item *playlist.Item, rendition int) bool {
	return s.inventories[rendition].missing>>(item.Listed.Media-s.items[0].Listed.Media)&1 != 0
}

// listItems returns what a playlist lists, which begins with gapCount gaps. After an upgrade or a change of ladder it
// has several renditions, so findRendition gives each item's. It waits only for segments of pulledRendition: another
// one's store may have started after they were listed.
func (s *snapshot) listItems(pulledRendition int, findRendition func(*playlist.Item) int) (items []*playlist.Item, open *playlist.Item, gapCount int) {
	for gapCount < len(s.items) && (s.items[gapCount].IsLeadingGap || s.isMissing(s.items[gapCount], findRendition(s.items[gapCount]))) {
		gapCount++
	}
	for index, item := range s.items {
		if s.inventories[pulledRendition].awaited>>index&1 != 0 && findRendition(item) == pulledRendition && !s.isEnded {
			return slices.Clip(s.items[:index]), nil, gapCount
		}
	}
	return s.items, s.open, gapCount
}

// feed is one show's subscription to the live cache, its playlist window and the stores of its renditions.
type feed struct {
	stream  string
	clock   clock
	current atomic.Pointer[snapshot]
	changes delivery.Signal // fires when current is replaced
	stores  [segment.MaxRenditions]atomic.Pointer[store]
	isShed  atomic.Bool // the stream has stalled because a shared link is short
	// isOfEndedShow: it is from acquireSessionFeed, and keeps its first status.
	isOfEndedShow bool
	// isIdle: every player has left, so no rendition is pulled. It is written under Server.mutex.
	isIdle atomic.Bool

	// Guarded by Server.mutex.
	subscription                   *live.Subscription // nil once closed
	requested                      [segment.MaxRenditions]bool
	hasParts                       bool // they were requested in parts
	sessionCount, partSessionCount int
	isLost                         bool    // the stream has no source at this relay
	stalledAt                      instant // of the latest tick at which no segment had come for stallTimeout
	watchedAt                      instant // of the latest sweep at which a session was watching

	mutex  sync.Mutex
	window playlist.Window
	status wire.Status
	ladder playlist.Ladder // of status.Broadcast
	ladderHistory
	// previousLadder is that of the epoch before, whose last segments may still arrive.
	previousLadder playlist.Ladder
	successor      *wire.Status // see snapshot
	showEnds       []wire.ShowEnd
	timeline       timeline.Timeline
	isExpired      bool
	offAirAt       instant // 0 while on air
	segmentAt      instant
	// earlyEntries arrived before the first broadcast's status. That of an ended one waits for both halls' answers.
	earlyEntries []*live.Entry
}

func newFeed(table *live.Table, source clock, stream string, now instant) *feed {
	f := &feed{stream: stream, clock: source, segmentAt: now}
	f.current.Store(&snapshot{})
	f.subscription = table.Subscribe(stream, live.Lease{MayUseReserve: true, AcceptsExpired: true}, f)
	return f
}

func (f *feed) getBroadcast() *segment.Broadcast {
	if broadcast := &f.current.Load().status.Broadcast; len(broadcast.Renditions) > 0 {
		return broadcast
	}
	return nil
}

// takeInventories and publishSnapshot need f.mutex.
func (f *feed) takeInventories() (inventories [segment.MaxRenditions]inventory) {
	items, _ := f.window.GetItems()
	now := f.clock.getInstant()
	for rendition := range f.stores {
		if v := f.stores[rendition].Load(); v != nil {
			inventories[rendition] = v.takeInventory(items, rendition, now)
		}
	}
	return inventories
}

func (f *feed) publishSnapshot() {
	next := &snapshot{status: f.status, ladder: f.ladder, ladderHistory: f.ladderHistory, isEnded: f.window.IsEnded(), inventories: f.takeInventories()}
	next.items, next.open = f.window.GetItems()
	next.hasDiverged, next.successor, next.isExpired = f.window.HasDiverged(), f.successor, f.isExpired
	next.showEnds = f.showEnds
	f.current.Store(next)
	f.changes.Fire()
}

// HandleStatus implements live.Sink.
func (f *feed) HandleStatus(status wire.Status) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.window.IsEnded() || f.successor != nil || isLaterShow(&status, &f.status):
		if status.State.IsOnAir() {
			f.successor = &status
		}
		f.status.State = wire.StateEnded
	case status.State.IsOnAir() || status.State > wire.StateUnknown && len(f.ladder) == 0:
		f.recordLadders(&status, f.status.Broadcast.Epoch)
		f.status = status
		f.ladder, f.previousLadder = playlist.NewLadder(status.Broadcast.Renditions), playlist.NewLadder(status.Previous.Renditions)
	default:
		f.status.State, f.status.LastSequence = status.State, status.LastSequence
	}
	if f.status.State.IsOnAir() {
		f.offAirAt = 0
	} else if f.status.State > wire.StateUnknown && f.offAirAt == 0 {
		f.offAirAt = f.clock.getInstant()
	}
	if len(f.ladder) > 0 {
		for _, entry := range f.earlyEntries {
			f.addEntry(entry)
		}
		f.earlyEntries = nil
	}
	f.publishSnapshot()
}

// HandleShowEnds implements live.ShowEndSink.
func (f *feed) HandleShowEnds(ends []wire.ShowEnd) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.showEnds = ends
	f.publishSnapshot()
}

// HandleTimeline implements live.TimelineSink.
func (f *feed) HandleTimeline(whole timeline.Timeline, _ []timeline.Entry) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.timeline = whole
}

// HandleSegment implements live.Sink.
func (f *feed) HandleSegment(entry *live.Entry) {
	f.HandleParts(entry, 0)
}

// HandleParts implements live.PartSink. A segment that no playlist may list is left as a hole.
func (f *feed) HandleParts(entry *live.Entry, _ int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.ladder) > 0 {
		f.addEntry(entry)
	} else if len(f.earlyEntries) < playlist.MaxItemCount {
		f.earlyEntries = append(f.earlyEntries, entry)
	}
}

// addEntry and advanceWindow need f.mutex.
func (f *feed) addEntry(entry *live.Entry) {
	prefix, endedAt := entry.Prefix, f.clock.convertTime(entry.EndedAt)
	now, broadcast := f.clock.getInstant(), &f.status.Broadcast
	item, payload, err := describePrefix(&prefix, broadcast.Format, f.getShowTimeline())
	if err != nil || prefix.Duration > media.MaxSegmentDuration || f.window.IsEnded() || !f.hasEpoch(prefix.Sequence.Epoch()) {
		return
	}
	if f.timeline.IsSkipped(prefix.Sequence) {
		return
	}
	if v := f.stores[prefix.Rendition].Load(); v != nil {
		added := &stored{prefix: prefix, payload: payload, parts: item.Parts, arrivedAt: now}
		added.discontinuity, added.shift = item.Source.Discontinuity, item.Name.Shift
		added.headerSize = len(prefix.Payload) - len(payload.Fragments)
		if prefix.IsComplete {
			added.media = newResponse(MediaType, payload.Fragments)
		}
		v.insert(added)
		v.expire()
	}
	item.Ladder = f.ladder
	if prefix.Sequence.Epoch() < broadcast.Epoch {
		item.Ladder = f.previousLadder
	}
	item.EndedAt, item.ArrivedAt = endedAt, now
	item.StartsShow = prefix.Sequence == segment.NewSequence(f.status.Show, 0)
	f.segmentAt = now
	if prefix.IsComplete {
		f.window.Insert(item)
		f.advanceWindow(now, false)
	} else {
		f.window.Extend(item)
	}
	f.publishSnapshot()
}

// getShowTimeline leaves out the entries of other shows. It needs f.mutex.
func (f *feed) getShowTimeline() timeline.Timeline {
	entries := f.timeline
	for len(entries) > 0 && !f.hasEpoch(entries[0].FirstSequence.Epoch()) {
		entries = entries[1:]
	}
	for len(entries) > 0 && !f.hasEpoch(entries[len(entries)-1].FirstSequence.Epoch()) {
		entries = entries[:len(entries)-1]
	}
	return entries
}

// advanceWindow starts the playlist of a show that is over only with its end, so that it has no filler for the time since.
func (f *feed) advanceWindow(now instant, isFinal bool) (changed bool) {
	items, _ := f.window.GetItems()
	return (isFinal || len(items) > 0 || f.offAirAt == 0) && f.window.Advance(now, isFinal)
}

// describePrefix returns the item of prefix at its position in entries.
func describePrefix(
	prefix *segment.Prefix, format string, entries timeline.Timeline,
) (item playlist.Item, payload media.Payload, err error) {
	header, payload, err := timeline.ParseHeader(&prefix.Segment, format)
	if err != nil {
		return item, payload, err
	}
	position := entries.Locate(&header)
	item = playlist.Item{
		Name: playlist.Name{Sequence: prefix.Sequence, Shift: position.TimeShift}, PartSequence: prefix.Sequence,
		Source: playlist.Numbers{Media: position.Number, Discontinuity: position.Discontinuity}, Timeline: entries,
		CaptureTime: prefix.CaptureTime.Add(position.DateShift), StartTime: header.StartTime + position.TimeShift,
		Duration: prefix.Duration, Independent: prefix.Independent, IsOpaque: header.IsOpaque,
	}
	item.HasPicture = item.IsOpaque || media.CountVideoFrames(payload.Fragments) > 0
	item.Parts = playlist.DivideIntoParts(prefix)
	return item, payload, nil
}

// getStore returns the store of a rendition, which it starts to pull if there is none.
func (s *Server) getStore(f *feed, index int, now instant) *store {
	v := f.stores[index].Load()
	if v == nil || f.isIdle.Load() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		f.setIdle(false)
		v = f.startStore(index, live.OldestCursor, now)
	}
	// The store is rare, so that the cache line stays shared between cores.
	if now-instant(v.activeAt.Load()) > time.Second {
		v.activeAt.Store(int64(now))
	}
	return v
}

// setIdle, startStore, updateRequests, tick and close need Server.mutex.
func (f *feed) setIdle(isIdle bool) {
	if f.isIdle.Swap(isIdle) != isIdle && f.subscription != nil {
		f.updateRequests()
	}
}

// startStore returns the store at index. A new one is filled from cursor on.
func (f *feed) startStore(index int, cursor segment.Sequence, now instant) *store {
	if v := f.stores[index].Load(); v != nil {
		return v
	}
	v := newStore(now)
	if f.subscription == nil {
		return v
	}
	f.mutex.Lock()
	f.stores[index].Store(v)
	f.publishSnapshot()
	f.mutex.Unlock()
	f.updateRequestsFrom(cursor)
	return v
}

// updateRequests pulls the renditions that have a store, unless the feed is idle.
func (f *feed) updateRequests() { f.updateRequestsFrom(live.OldestCursor) }

func (f *feed) updateRequestsFrom(cursor segment.Sequence) {
	var needed [segment.MaxRenditions]bool
	hasParts := f.partSessionCount > 0
	for index := range f.stores {
		needed[index] = f.stores[index].Load() != nil && !f.isIdle.Load()
	}
	for rendition, isNeeded := range needed {
		switch {
		case isNeeded == f.requested[rendition] && hasParts == f.hasParts:
		case !isNeeded:
			f.subscription.Cancel(uint8(rendition))
		case hasParts:
			f.subscription.RequestParts(uint8(rendition), cursor)
		default:
			f.subscription.Request(uint8(rendition), cursor)
		}
	}
	f.requested, f.hasParts = needed, hasParts
}

func (f *feed) tick(now instant) {
	f.mutex.Lock()
	f.window.SetFinalSequence(f.status.LastSequence)
	changed := f.advanceWindow(now, f.offAirAt != 0 && now-f.offAirAt >= endDelay)
	if f.window.IsEnded() && !f.isExpired && now-f.offAirAt > storedDuration {
		f.isExpired, changed = true, true
	}
	for index := range f.stores {
		if v := f.stores[index].Load(); v != nil {
			// While the stream stalls, its stores could not be restarted.
			if now-max(instant(v.activeAt.Load()), f.stalledAt) > storeTimeout || f.isExpired {
				f.stores[index].Store(nil)
			}
		}
	}
	if now-f.segmentAt > stallTimeout {
		f.stalledAt = now
	}
	if changed || f.takeInventories() != f.current.Load().inventories {
		f.publishSnapshot()
	}
	f.mutex.Unlock()
	f.updateRequests()
}

func (f *feed) close() {
	f.subscription.Close()
	f.subscription = nil
}
