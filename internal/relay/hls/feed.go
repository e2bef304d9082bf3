package hls

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// endDelay lets the last segments arrive after the status that ends their broadcast.
	endDelay = 500 * time.Millisecond
	// variantTimeout without a request stops pulling a rendition.
	variantTimeout = 2 * sessionTimeout
)

// snapshot is one immutable version of a media playlist.
type snapshot struct {
	playlist   *response // nil until the first version
	lastNumber uint64
	isEnded    bool
	items      []*item // all that can be downloaded, oldest first
}

// variant is one media playlist. Variant i carries rendition i, or the highest of a broadcast that has fewer.
type variant struct {
	current  atomic.Pointer[snapshot]
	activeAt atomic.Int64 // instant

	window window // guarded by feed.mutex
}

func (v *variant) publishSnapshot() {
	w := &v.window
	next := &snapshot{isEnded: w.isEnded, items: slices.Concat(w.retired, w.listed)}
	if len(w.listed) > 0 {
		next.playlist, next.lastNumber = newResponse(PlaylistType, renderMediaPlaylist(w.listed, w.isEnded)), w.listed[len(w.listed)-1].number
	}
	v.current.Store(next)
}

// feed is one stream's subscription to the live cache, and its media playlists.
type feed struct {
	stream    string
	broadcast atomic.Pointer[segment.Broadcast] // the latest that was on air; nil until there is one
	variants  [segment.MaxRenditions]atomic.Pointer[variant]

	// Guarded by Server.mutex.
	subscription *live.Subscription // nil once closed
	requested    [segment.MaxRenditions]bool
	sessionCount int

	mutex    sync.Mutex
	offAirAt instant // 0 while on air
	isEnded  bool
}

func newFeed(table *live.Table, stream string) *feed {
	f := &feed{stream: stream}
	f.subscription = table.Subscribe(stream, live.Lease{Urgent: true}, f)
	return f
}

// HandleStatus implements live.Sink.
func (f *feed) HandleStatus(status wire.Status) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case status.State.IsOnAir() && status.Broadcast.Format == segment.FormatFMP4:
		f.broadcast.Store(&status.Broadcast)
		f.offAirAt = 0
	case status.State > wire.StateUnknown && f.offAirAt == 0:
		f.offAirAt = getInstant()
	}
}

// HandleSegment implements live.Sink. A segment that no playlist may list is left as a hole.
func (f *feed) HandleSegment(entry *live.Entry) {
	payload, err := media.ParsePayload(entry.Payload)
	if err != nil || entry.Duration > media.MaxSegmentDuration {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now, broadcast := getInstant(), f.broadcast.Load()
	added := item{
		sequence: entry.Sequence, number: payload.Numbers.Sequence, discontinuityNumber: payload.Numbers.Discontinuity,
		captureTime: entry.CaptureTime, duration: entry.Duration,
		endedAt: entry.EndedAt.Sub(clockOrigin), arrivedAt: now,
		init: newResponse(MediaType, payload.Init), media: newResponse(MediaType, payload.Fragments),
	}
	for index := range f.variants {
		source := index
		if broadcast != nil && broadcast.Epoch == entry.Sequence.Epoch() {
			source = getSourceRendition(broadcast, index)
		}
		if v := f.variants[index].Load(); v != nil && source == int(entry.Rendition) {
			v.window.insert(new(added))
			f.advanceVariant(v, now)
		}
	}
}

func getSourceRendition(broadcast *segment.Broadcast, variantIndex int) int {
	return min(variantIndex, len(broadcast.Renditions)-1)
}

func (f *feed) advanceVariant(v *variant, now instant) {
	if v.window.advance(now, f.isEnded) {
		v.publishSnapshot()
	}
	f.isEnded = f.isEnded || v.window.isEnded
}

func (f *feed) hasEnded() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isEnded
}

// getVariant returns a media playlist of f, which it starts if it is not running.
func (s *Server) getVariant(f *feed, index int, now instant) *variant {
	v := f.variants[index].Load()
	if v == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v = f.startVariant(index, now)
	}
	// The store is rare, so that the cache line stays shared between cores.
	if now-instant(v.activeAt.Load()) > time.Second {
		v.activeAt.Store(int64(now))
	}
	return v
}

func (f *feed) startVariant(index int, now instant) *variant {
	if v := f.variants[index].Load(); v != nil {
		return v
	}
	v := &variant{}
	v.activeAt.Store(int64(now))
	v.current.Store(&snapshot{isEnded: f.subscription == nil})
	if f.subscription == nil {
		return v
	}
	f.variants[index].Store(v)
	// Another variant may share the source. Requesting it anew delivers its cached segments to this one too.
	if broadcast := f.broadcast.Load(); broadcast != nil {
		source := getSourceRendition(broadcast, index)
		f.subscription.Cancel(uint8(source))
		f.requested[source] = false
	}
	f.updateRequests()
	return v
}

// updateRequests pulls the renditions that the running variants carry.
func (f *feed) updateRequests() {
	var needed [segment.MaxRenditions]bool
	broadcast := f.broadcast.Load()
	for index := range f.variants {
		if broadcast != nil && f.variants[index].Load() != nil {
			needed[getSourceRendition(broadcast, index)] = true
		}
	}
	for rendition, isNeeded := range needed {
		if isNeeded && !f.requested[rendition] {
			f.subscription.Request(uint8(rendition), 1) // below every segment: all that upstream has cached
		} else if !isNeeded && f.requested[rendition] {
			f.subscription.Cancel(uint8(rendition))
		}
	}
	f.requested = needed
}

func (f *feed) tick(now instant) {
	f.mutex.Lock()
	f.isEnded = f.isEnded || f.offAirAt != 0 && now-f.offAirAt >= endDelay
	for index := range f.variants {
		if v := f.variants[index].Load(); v != nil {
			f.advanceVariant(v, now)
			if now-instant(v.activeAt.Load()) > variantTimeout {
				f.stopVariant(index)
			}
		}
	}
	f.mutex.Unlock()
	f.updateRequests()
}

// stopVariant releases any request that is still blocked, with no playlist.
func (f *feed) stopVariant(index int) {
	if v := f.variants[index].Swap(nil); v != nil {
		v.current.Store(&snapshot{isEnded: true})
	}
}

func (f *feed) close() {
	f.subscription.Close()
	f.subscription = nil
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := range f.variants {
		f.stopVariant(index)
	}
}
