package origin

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// gracePeriod is how long an interrupted broadcast keeps its reservation and its viewers.
	gracePeriod = 30 * time.Second
	// lingerPeriod is how long the final state of a broadcast stays visible to subscribers.
	lingerPeriod = 30 * time.Second
)

// broadcastState is the highest epoch of one stream.
type broadcastState struct {
	wire.Status
	rate        float64       // reserved while the state is on air
	changedAt   time.Time     // of State
	attachments []*attachment // several while a broadcaster moves between gateways
	filter      *liveFilter   // passed on from epoch to epoch
}

// tableListener receives the table's actions.
type tableListener interface {
	// setStatus publishes a change. wire.StateUnknown means that the stream has left the table.
	setStatus(stream string, status wire.Status)
	// fence tells an attachment's gateway that it is superseded. The table has already detached it.
	fence(fenced *attachment, reason string)
}

// table decides fencing, admission and stream status. It performs no I/O and is not synchronised.
type table struct {
	listener      tableListener
	limit         float64 // ingest rate up to which new broadcasts are admitted
	takeoverLimit float64 // the same for a takeover that declares higher bitrates
	reservedRate  float64
	queue         waitingQueue
	streams       map[string]*broadcastState
}

// openRequest is a verified wire.Open with the facts that the decision needs.
type openRequest struct {
	attachment *attachment
	rate       float64
	isResume   bool
	arrivedAt  time.Time
	headroom   auth.Headroom
	// lowestEpoch is the lowest epoch that neither the disk nor an operator has fenced.
	lowestEpoch uint32
	// diskProblem, if not empty, says why the disk takes no new broadcast.
	diskProblem string
}

// open attaches request.attachment unless the outcome says otherwise. A refusal changes only the queue.
// The result has no ID.
func (t *table) open(request openRequest, now time.Time) wire.OpenResult {
	stream, broadcast := request.attachment.stream, request.attachment.broadcast
	state, lowestEpoch := t.streams[stream], request.lowestEpoch
	if state != nil {
		lowestEpoch = max(lowestEpoch, state.Broadcast.Epoch)
	}
	isSameEpoch := state != nil && state.Broadcast.Epoch == broadcast.Epoch
	switch {
	case broadcast.Epoch < lowestEpoch:
		return wire.OpenResult{Outcome: wire.OpenSuperseded, Message: describeFence(stream, broadcast.Epoch, lowestEpoch)}
	case isSameEpoch && (state.Broadcast.Format != broadcast.Format || !slices.Equal(state.Broadcast.Renditions, broadcast.Renditions)):
		return wire.OpenResult{Outcome: wire.OpenInvalid, Message: fmt.Sprintf("epoch %d of stream %q was opened with other renditions or another format", broadcast.Epoch, stream)}
	}
	if message, retryAfter := t.checkCapacity(request, state, now); message != "" {
		return wire.OpenResult{Outcome: wire.OpenFull, Message: message, RetryAfter: retryAfter}
	}
	t.queue.remove(stream)
	if !isSameEpoch {
		filter := new(liveFilter)
		if state != nil {
			filter = state.filter
			t.fenceAttachments(stream, state, broadcast.Epoch)
			t.updateReservation(state, -1)
		}
		state = &broadcastState{Status: wire.Status{Broadcast: broadcast}, rate: request.rate, filter: filter}
		t.streams[stream] = state
	}
	request.attachment.filter = state.filter
	state.attachments = append(state.attachments, request.attachment)
	t.setState(stream, state, wire.StateLive, now)
	return wire.OpenResult{Outcome: wire.OpenAccepted}
}

// checkCapacity returns why request must wait, and queues it, or returns "". state may be nil.
func (t *table) checkCapacity(request openRequest, state *broadcastState, now time.Time) (message string, retryAfter time.Duration) {
	describeShortage := func(limit float64) string {
		return fmt.Sprintf("the origin has reserved %.0f of %.0f bytes/s and has %d streams queued, and the broadcast needs %.0f", t.reservedRate, limit, len(t.queue.waiters), request.rate)
	}
	candidate := &waiter{stream: request.attachment.stream, arrivedAt: request.arrivedAt, rate: request.rate}
	switch {
	case request.isResume:
	case state != nil && state.State.IsOnAir():
		if increase := request.rate - state.rate; increase > 0 && t.reservedRate+increase > t.takeoverLimit {
			return describeShortage(t.takeoverLimit), minRetryHint
		}
		return checkHeadroom(state.Status, &request.attachment.broadcast, request.headroom), minRetryHint
	case request.rate > t.limit: // it can never fit, so it must not block the queue
		return describeShortage(t.limit), maxRetryHint
	case request.diskProblem != "":
		return request.diskProblem, t.queue.add(candidate, now)
	case !t.queue.hasCapacity(candidate, t.limit-t.reservedRate):
		return describeShortage(t.limit), t.queue.add(candidate, now)
	}
	return "", 0
}

// detach removes an attachment, and reports whether its broadcast has ended cleanly.
func (t *table) detach(detached *attachment, isEnded bool, now time.Time) (hasEnded bool) {
	stream, state := detached.stream, t.streams[detached.stream]
	if state == nil || !slices.Contains(state.attachments, detached) {
		return false
	}
	state.attachments = slices.DeleteFunc(state.attachments, func(other *attachment) bool { return other == detached })
	switch {
	case isEnded && detached.isAdmitted:
		t.setState(stream, state, wire.StateEnded, now)
		return true
	case len(state.attachments) > 0 || state.State != wire.StateLive:
	case isEnded:
		// The other hall refused it. The same epoch may be opened again.
		t.setState(stream, state, wire.StateExpired, now)
	default:
		t.setState(stream, state, wire.StateInterrupted, now)
	}
	return false
}

// endBroadcast applies an end that the peer hall has recorded and this one missed.
func (t *table) endBroadcast(stream string, epoch uint32, now time.Time) {
	if state := t.streams[stream]; state != nil && state.Broadcast.Epoch == epoch && state.State != wire.StateLive {
		t.setState(stream, state, wire.StateEnded, now)
	}
}

// fenceBelow stops the writers of a stream whose epoch is below lowestEpoch, and moves an on-air
// broadcast to next. It returns the epoch that left the air or was interrupted, or 0.
func (t *table) fenceBelow(stream string, lowestEpoch uint32, next wire.StreamState, now time.Time) (fencedEpoch uint32) {
	state := t.streams[stream]
	if state == nil || state.Broadcast.Epoch >= lowestEpoch {
		return 0
	}
	t.fenceAttachments(stream, state, lowestEpoch)
	if !state.State.IsOnAir() {
		return 0
	}
	t.setState(stream, state, next, now)
	return state.Broadcast.Epoch
}

// expire ends grace periods, and forgets finished broadcasts and absent waiters.
func (t *table) expire(now time.Time) {
	t.queue.expire(now)
	for stream, state := range t.streams {
		switch elapsed := now.Sub(state.changedAt); {
		case state.State == wire.StateInterrupted && elapsed >= gracePeriod:
			t.setState(stream, state, wire.StateExpired, now)
		case !state.State.IsOnAir() && len(state.attachments) == 0 && elapsed >= lingerPeriod:
			delete(t.streams, stream)
			t.listener.setStatus(stream, wire.Status{State: wire.StateUnknown})
		}
	}
}

func (t *table) fenceAttachments(stream string, state *broadcastState, lowestEpoch uint32) {
	for _, fenced := range state.attachments {
		t.listener.fence(fenced, describeFence(stream, state.Broadcast.Epoch, lowestEpoch))
	}
	state.attachments = nil
}

func (t *table) setState(stream string, state *broadcastState, next wire.StreamState, now time.Time) {
	if state.State == next {
		return
	}
	t.updateReservation(state, -1)
	state.State, state.changedAt = next, now
	t.updateReservation(state, 1)
	t.listener.setStatus(stream, state.Status)
}

func (t *table) updateReservation(state *broadcastState, sign float64) {
	if state.State.IsOnAir() {
		t.reservedRate += sign * state.rate
	}
}

func describeFence(stream string, epoch, lowestEpoch uint32) string {
	return fmt.Sprintf("epoch %d of stream %q is fenced: the origin accepts only epochs from %d", epoch, stream, lowestEpoch)
}
