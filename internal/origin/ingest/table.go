package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// gracePeriod is how long an interrupted broadcast keeps its reservation and its viewers.
	gracePeriod = 30 * time.Second
	// lingerPeriod is how long a stream that is not on air stays in the table. Subscribers see its final state that long.
	lingerPeriod = 30 * time.Second
)

// streamState is what the hall knows of one stream. Once isLoaded, no decision about it needs the disk.
type streamState struct {
	name string
	id   store.StreamID
	live *live.Stream // nil before the first status

	isLoaded      bool
	opening       []*attachment    // their Open waits for isLoaded
	lowestEpoch   uint32           // every lower one is fenced
	lastStored    segment.Sequence // the highest durable segment of the highest epoch that has one, or 0
	unsyncedCount int
	filter        liveFilter

	wire.Status               // of the highest epoch that was accepted; wire.StatePending before the first
	rate        float64       // reserved while the state is on air
	changedAt   time.Time     // of State, or of the latest refusal
	attachments []*attachment // several while a broadcaster moves between gateways
}

func (s *streamState) recordStored(sequence segment.Sequence, digest uint64) {
	s.lastStored = max(s.lastStored, sequence)
	s.filter.recordDigest(sequence, digest)
}

// tableListener receives the table's actions.
type tableListener interface {
	// setStatus publishes a change of stream.Status.
	setStatus(stream *streamState)
	// release says that stream has left the table.
	release(stream *streamState)
	// fence tells an attachment's gateway that it is superseded. The table has already detached it.
	fence(fenced *attachment, reason string)
}

// table decides fencing, admission and stream status. It is not synchronised.
type table struct {
	listener tableListener
	capacity *capacity
	reserved broadcastLoad // on air
	attached broadcastLoad // in wire.StateLive
	queue    waitingQueue
	streams  []*streamState // in order of creation
	byName   map[string]*streamState
}

// getStream returns the stream called name, which it adds if necessary.
func (t *table) getStream(name string, now time.Time) *streamState {
	stream := t.byName[name]
	if stream == nil {
		stream = &streamState{name: name, id: store.HashStream(name), changedAt: now}
		t.streams, t.byName[name] = append(t.streams, stream), stream
	}
	return stream
}

// open attaches request unless the outcome says otherwise. A refusal changes only the queue. The result has no ID.
func (t *table) open(request *attachment, now time.Time) wire.OpenResult {
	stream, broadcast := request.stream, request.broadcast
	if !stream.State.IsOnAir() {
		stream.changedAt = now // so that a retry needs no index read
	}
	isSameEpoch := stream.Broadcast.Epoch == broadcast.Epoch
	switch {
	case broadcast.Epoch < stream.lowestEpoch:
		return wire.OpenResult{Outcome: wire.OpenSuperseded, Message: describeFence(stream, broadcast.Epoch)}
	case isSameEpoch && (stream.Broadcast.Format != broadcast.Format || !slices.Equal(stream.Broadcast.Renditions, broadcast.Renditions)):
		return wire.OpenResult{Outcome: wire.OpenInvalid, Message: fmt.Sprintf("epoch %d of stream %q was opened with other renditions or another format", broadcast.Epoch, stream.name)}
	}
	if refusal, isRefused := t.checkCapacity(request, now); isRefused {
		return refusal
	}
	t.queue.remove(stream.name)
	if !isSameEpoch {
		stream.lowestEpoch = broadcast.Epoch
		t.fenceAttachments(stream)
		t.updateLoads(stream, -1)
		stream.Status, stream.rate = wire.Status{Broadcast: broadcast}, request.rate
	}
	stream.attachments = append(stream.attachments, request)
	t.setState(stream, wire.StateLive, now)
	return wire.OpenResult{Outcome: wire.OpenAccepted}
}

// checkCapacity returns why request must wait, and queues it.
func (t *table) checkCapacity(request *attachment, now time.Time) (refusal wire.OpenResult, isRefused bool) {
	stream := request.stream
	refuse := func(limit wire.Limit, freeRate, neededRate float64, retryAfter time.Duration) (wire.OpenResult, bool) {
		return wire.OpenResult{Outcome: wire.OpenFull, Limit: limit, RetryAfter: retryAfter, Message: describeShortage(limit, freeRate, neededRate, len(t.queue.waiters))}, true
	}
	switch {
	case request.isResume:
	case stream.State.IsOnAir():
		if increase := request.rate - stream.rate; increase > 0 {
			freeRate, limit := t.capacity.getFreeRate(now, t.reserved, broadcastLoad{rate: increase}, takeoverShare)
			if stream.State == wire.StateInterrupted { // its viewers have no video, which needs the link and not the disk
				freeRate, limit = takeoverShare*t.capacity.ingressRate-t.reserved.rate, wire.LimitLink
			}
			if increase > freeRate {
				return refuse(limit, freeRate, increase, minRetryHint)
			}
		}
		message := checkHeadroom(stream.Status, &request.broadcast, request.headroom)
		return wire.OpenResult{Outcome: wire.OpenFull, Limit: wire.LimitAudience, RetryAfter: minRetryHint, Message: message}, message != ""
	case request.rate > ingestShare*t.capacity.ingressRate: // it can never fit, so it must not block the queue
		return refuse(wire.LimitLink, ingestShare*t.capacity.ingressRate-t.reserved.rate, request.rate, maxRetryHint)
	default:
		candidate := &waiter{stream: stream.name, arrivedAt: request.arrivedAt, rate: request.rate}
		if freeRate, limit := t.capacity.getFreeRate(now, t.reserved, broadcastLoad{1, request.rate}, ingestShare); !t.queue.hasCapacity(candidate, freeRate) {
			return refuse(limit, freeRate, request.rate, t.queue.add(candidate, now))
		}
	}
	return refusal, false
}

// detach removes an attachment, and reports whether its broadcast has ended cleanly.
func (t *table) detach(detached *attachment, isEnded bool, now time.Time) (hasEnded bool) {
	stream := detached.stream
	isDetached := func(other *attachment) bool { return other == detached }
	stream.opening = slices.DeleteFunc(stream.opening, isDetached)
	if !slices.Contains(stream.attachments, detached) {
		return false
	}
	stream.attachments = slices.DeleteFunc(stream.attachments, isDetached)
	switch {
	case isEnded && detached.isAdmitted:
		t.setState(stream, wire.StateEnded, now)
		return true
	case len(stream.attachments) > 0 || stream.State != wire.StateLive:
	case isEnded:
		// The other hall refused it. The same epoch may be opened again.
		t.setState(stream, wire.StateExpired, now)
	default:
		t.setState(stream, wire.StateInterrupted, now)
	}
	return false
}

// endBroadcast applies an end that the peer hall has recorded and this one missed.
func (t *table) endBroadcast(stream *streamState, epoch uint32, now time.Time) {
	if stream.Broadcast.Epoch == epoch && stream.State != wire.StateLive {
		t.setState(stream, wire.StateEnded, now)
	}
}

// fenceBelow stops the writers of a stream whose epoch is below lowestEpoch, and moves such
// a broadcast, if it is on air, to next. It reports whether there was one.
func (t *table) fenceBelow(stream *streamState, lowestEpoch uint32, next wire.StreamState, now time.Time) (wasOnAir bool) {
	stream.lowestEpoch = max(stream.lowestEpoch, lowestEpoch)
	if stream.Broadcast.Epoch >= lowestEpoch {
		return false
	}
	t.fenceAttachments(stream)
	if wasOnAir = stream.State.IsOnAir(); wasOnAir {
		t.setState(stream, next, now)
	}
	return wasOnAir
}

// expire ends grace periods, and forgets finished broadcasts and absent waiters.
func (t *table) expire(now time.Time) {
	t.queue.expire(now)
	t.streams = slices.DeleteFunc(t.streams, func(stream *streamState) bool {
		switch elapsed := now.Sub(stream.changedAt); {
		case stream.State == wire.StateInterrupted && elapsed >= gracePeriod:
			t.setState(stream, wire.StateExpired, now)
		case !stream.State.IsOnAir() && stream.isLoaded && len(stream.attachments)+stream.unsyncedCount == 0 && elapsed >= lingerPeriod:
			delete(t.byName, stream.name)
			t.listener.release(stream)
			return true
		}
		return false
	})
}

func (t *table) fenceAttachments(stream *streamState) {
	attachments := stream.attachments
	stream.attachments = nil
	for _, fenced := range attachments {
		t.listener.fence(fenced, describeFence(stream, fenced.broadcast.Epoch))
	}
}

func (t *table) setState(stream *streamState, next wire.StreamState, now time.Time) {
	if stream.State == next {
		return
	}
	t.updateLoads(stream, -1)
	stream.State, stream.changedAt = next, now
	t.updateLoads(stream, 1)
	t.listener.setStatus(stream)
}

func (t *table) updateLoads(stream *streamState, sign int) {
	add := func(load *broadcastLoad) {
		load.count, load.rate = load.count+sign, load.rate+float64(sign)*stream.rate
	}
	if stream.State.IsOnAir() {
		add(&t.reserved)
	}
	if stream.State == wire.StateLive {
		add(&t.attached)
	}
}

func describeFence(stream *streamState, epoch uint32) string {
	return fmt.Sprintf("epoch %d of stream %q is fenced: the origin accepts only epochs from %d", epoch, stream.name, stream.lowestEpoch)
}
