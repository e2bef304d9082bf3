package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxSealDelay bounds how long a broadcaster that never returns delays a drain.
	maxSealDelay = 10 * time.Second
	// statusSettleTime covers the path of a close to the origins and back, and of an acceptance to the broadcaster.
	statusSettleTime = time.Second
)

// timedOutBroadcasters holds the streams whose broadcaster the gateway closed for silence. Such a broadcaster may be
// partitioned, and then keeps its connection until another gateway accepts it, so the relay is not empty yet.
type timedOutBroadcasters struct {
	table *live.Table

	mutex   sync.Mutex
	streams map[string]*timedOutStream
}

// timedOutStream is a live.Sink.
type timedOutStream struct {
	closedAt, absentAt time.Time          // absentAt is the latest time at which the broadcaster may have had no gateway
	subscription       *live.Subscription // nil until the relay drains
	isSettled          atomic.Bool        // the stream is live or over
}

func (s *timedOutStream) HandleSegment(*live.Entry) {}

func (s *timedOutStream) HandleStatus(status wire.Status) {
	s.isSettled.Store(status.State > wire.StateUnknown && status.State != wire.StateInterrupted)
}

func newTimedOutBroadcasters(table *live.Table) *timedOutBroadcasters {
	return &timedOutBroadcasters{table: table, streams: map[string]*timedOutStream{}}
}

func (b *timedOutBroadcasters) add(stream string, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.streams[stream] == nil {
		b.streams[stream] = new(timedOutStream)
	}
	b.streams[stream].closedAt, b.streams[stream].absentAt = now, now
}

// update removes the streams that have settled or reached maxSealDelay. Only a draining relay subscribes to their status.
func (b *timedOutBroadcasters) update(now time.Time, isDraining bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name, stream := range b.streams {
		if isDraining && stream.subscription == nil {
			stream.subscription = b.table.Subscribe(name, live.Lease{}, stream)
		}
		if !stream.isSettled.Load() {
			stream.absentAt = now
		}
		if now.Sub(stream.absentAt) < statusSettleTime && now.Sub(stream.closedAt) < maxSealDelay {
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
