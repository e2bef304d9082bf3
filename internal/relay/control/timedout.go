package control

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxSealDelay bounds how long a broadcaster that never returns delays a drain.
	maxSealDelay = 10 * time.Second
	// statusDelay covers the path of a close to the origins and back, and of an acceptance to the broadcaster.
	statusDelay = time.Second
)

// timedOutBroadcasters holds the streams whose broadcaster the gateway closed for silence. Such a broadcaster may be
// partitioned, and then keeps its connection until another gateway accepts it, so the relay is not empty yet.
type timedOutBroadcasters struct {
	mutex   sync.Mutex
	streams map[string]*timedOutStream
}

// timedOutStream is a live.Sink.
type timedOutStream struct {
	closedAt, absentAt time.Time          // absentAt is the latest time at which the broadcaster may have had no gateway
	subscription       *live.Subscription // nil until the relay drains
	isOver             atomic.Bool
	capturedAt         atomic.Pointer[time.Time] // the end of the latest segment
}

func (s *timedOutStream) HandleSegment(entry *live.Entry) { s.capturedAt.Store(&entry.EndedAt) }

// isResolved reports whether the stream is over, or has been captured since the close. A live status would not do:
// it stays as it was while the origins are unreachable.
func (s *timedOutStream) isResolved() bool {
	capturedAt := s.capturedAt.Load()
	return s.isOver.Load() || capturedAt != nil && capturedAt.After(s.closedAt)
}

func (s *timedOutStream) HandleStatus(status wire.Status) {
	s.isOver.Store(status.State == wire.StateEnded || status.State == wire.StateExpired)
}

func (b *timedOutBroadcasters) add(stream string, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.streams == nil {
		b.streams = map[string]*timedOutStream{}
	}
	if b.streams[stream] == nil {
		b.streams[stream] = new(timedOutStream)
	}
	b.streams[stream].closedAt, b.streams[stream].absentAt = now, now
}

// update removes the streams that are live or over, or reached maxSealDelay. Only a draining relay subscribes to them.
func (b *timedOutBroadcasters) update(now time.Time, table *live.Table, isDraining bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(b.streams)) {
		stream := b.streams[name]
		if isDraining && stream.subscription == nil {
			stream.subscription = table.Subscribe(name, live.Lease{}, stream)
			stream.subscription.Request(0, 0)
		}
		if !stream.isResolved() {
			stream.absentAt = now
		}
		if now.Sub(stream.absentAt) < statusDelay && now.Sub(stream.closedAt) < maxSealDelay {
			continue
		}
		if stream.subscription != nil {
			stream.subscription.Close()
		}
		delete(b.streams, name)
	}
}

func (b *timedOutBroadcasters) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.streams) == 0
}
