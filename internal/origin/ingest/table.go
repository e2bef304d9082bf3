package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// gracePeriod is how long an interrupted broadcast keeps its reservation and its viewers.
	gracePeriod = timing.BroadcastGrace
	// failoverPeriod is how long an interrupted broadcaster may only be moving to another gateway.
	failoverPeriod = timing.DeliveryDeadline
	// lingerPeriod is how long a stream that is not on air stays in the table. Subscribers see its final state that long.
	lingerPeriod = 30 * time.Second
)

// streamState is what the hall knows of one stream. Once isLoaded, no decision about it needs the disk.
type streamState struct {
	name string
	id   store.StreamID
	live *live.Stream // nil before the first open is decided

	isLoaded        bool
	opening         []*attachment     // their Open waits for isLoaded
	lowestEpoch     uint32            // every lower one is fenced
	refusedEpoch    uint32            // the highest that an operator or a conflict has ended, or 0; see refuseBackfills
	unadmittedEpoch uint32            // the highest that only a backfill has opened, whose ticket must not pass admission
	endedEpoch      uint32            // the highest that reached wire.StateEnded and was not attached again, or 0
	lastStored      segment.Sequence  // the highest durable segment of the highest epoch that has one, or 0
	lastAnnounced   segment.Sequence  // the highest wire.Close.LastUnacked
	storedTimeline  storedTimeline    // see readTimeline
	follower        timeline.Follower // of the shown segments
	unsyncedCount   int
	filter          liveFilter
	hashes          hashCache
	overlapEnd      time.Time // see chargeOverlap

	wire.Status               // of the highest epoch that was accepted; wire.StatePending before the first
	show        uint32        // of that epoch, as replay names it
	rate        float64       // reserved while the state is on air
	changedAt   time.Time     // of State, or of the latest refusal
	startedAt   time.Time     // attachment.startedAt of the broadcaster on air
	cutGateway  string        // see topology.StreamReport
	attachments []*attachment // several while a broadcaster moves between gateways
	backfills   []*attachment // of any epoch; they do not affect Status

	standby        []*attachment // of later epochs or an ended one, each until its first chunk or query
	hasDeferredEnd bool          // the broadcaster has ended while a takeover was on standby
	fullRate       float64       // of the broadcaster's whole ladder, or 0; see wire.LadderTerms
	offeredAt      time.Time     // of the latest upgrade offer

	ending           []*attachment // closed with an end that is deferred, and so not yet answered
	lacksInput       bool          // no live chunk has followed the latest interruption
	unsyncedEndEpoch uint32        // see isEndUnsynced
}

// getReservedRate covers the epoch that is on air and any that may follow it.
func (s *streamState) getReservedRate() (rate float64) {
	if s.State.IsOnAir() {
		rate = s.rate
	}
	for _, next := range s.standby {
		if !next.followsItsEnd() {
			rate = max(rate, next.rate)
		}
	}
	return rate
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
	// fence tells an attachment's gateway that it is superseded, and detaches it unless the table has.
	fence(fenced *attachment, reason string)
}

// table decides fencing, admission and stream status. It is not synchronised.
type table struct {
	startedAt time.Time
	listener  tableListener
	capacity  *capacity
	reserved  broadcastLoad // on air
	attached  broadcastLoad // in wire.StateLive
	queue     waitingQueue
	arrivals  arrivalForecast
	streams   []*streamState // in order of creation
	byName    map[string]*streamState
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

// open attaches request, or puts it on standby, unless the outcome says otherwise. A refusal changes only the queue.
// The result has no ID.
func (t *table) open(request *attachment, now time.Time) wire.OpenResult {
	stream := request.stream
	if !stream.State.IsOnAir() {
		stream.changedAt = now // so that a retry needs no index read
	}
	if request.isBackfill {
		return t.openBackfill(request, now)
	}
	request.startedAt = now.Add(-request.ladder.EndedInputAge)
	refusal := checkEpoch(request)
	if epoch := request.broadcast.Epoch; refusal == nil && epoch == stream.unadmittedEpoch {
		message := fmt.Sprintf("epoch %d of stream %q is only stored", epoch, stream.name)
		refusal = &wire.OpenResult{Outcome: wire.OpenSuperseded, Message: message}
	}
	if refusal == nil && !t.hadReservation(request, now) {
		refusal = t.checkCapacity(request, now)
	}
	if refusal != nil {
		return *refusal
	}
	t.queue.remove(stream.name)
	if request.isEarly() || request.awaitsOtherHall() || request.followsItsEnd() {
		t.updateLoads(stream, -1)
		request.state, stream.standby = attachmentStandby, append(stream.standby, request)
		t.updateLoads(stream, 1)
		return wire.OpenResult{Outcome: wire.OpenAccepted}
	}
	if !request.isResume && !stream.State.IsOnAir() {
		t.arrivals.add(now, request)
	}
	t.attach(request, now)
	return wire.OpenResult{Outcome: wire.OpenAccepted}
}

// isEarly reports whether a continues an epoch, and neither hall is known to have had a chunk of it.
func (a *attachment) isEarly() bool {
	return a.ladder.Continues != 0 && a.broadcast.Epoch > a.stream.lowestEpoch
}

// followsLaterBroadcast reports whether a, whose input has ended, would supersede a broadcaster that started after it.
func (a *attachment) followsLaterBroadcast() bool {
	isEndedNewcomer := a.ladder.EndedInputAge > 0 && a.ladder.Continues == 0 && !a.isResume
	return isEndedNewcomer && a.stream.State.IsOnAir() && a.broadcast.Epoch > a.stream.Broadcast.Epoch && a.stream.startedAt.After(a.startedAt)
}

// followsItsEnd reports whether a resumes an epoch that has ended. It may only repeat that end, or be an attempt that has
// lost the race of an earlier resume.
func (a *attachment) followsItsEnd() bool {
	return a.isResume && a.broadcast.Epoch == a.stream.endedEpoch
}

// isUnconfirmedTakeover applies to an attachment on standby.
func (a *attachment) isUnconfirmedTakeover() bool { return a.ladder.Continues == 0 }

// awaitsOtherHall reports whether a is a takeover that the other hall may still refuse, and so must fence nobody yet.
func (a *attachment) awaitsOtherHall() bool {
	current := &a.stream.Broadcast
	switch {
	case a.isAdmitted || a.broadcast.Epoch <= current.Epoch:
		return false
	case a.stream.State.IsOnAir(): // the same renditions are never refused for capacity
		return !slices.Equal(a.broadcast.Renditions, current.Renditions)
	}
	return a.isTakeover // this hall has restarted, or the earlier broadcaster does not reach it
}

// checkEpoch returns why request can never be attached, or nil.
func checkEpoch(request *attachment) *wire.OpenResult {
	stream, broadcast := request.stream, &request.broadcast
	switch {
	case broadcast.Epoch < stream.lowestEpoch:
		return &wire.OpenResult{Outcome: wire.OpenSuperseded, Message: describeFence(stream, broadcast.Epoch)}
	case request.followsEndOfGrant(), request.followsEndOfShow():
		message := fmt.Sprintf("the end of epoch %d of stream %q has fenced its grant", stream.endedEpoch, stream.name)
		return &wire.OpenResult{Outcome: wire.OpenSuperseded, Message: message}
	case request.undoesTakeover():
		return &wire.OpenResult{Outcome: wire.OpenSuperseded, Message: describeFence(stream, request.ladder.Continues)}
	case request.followsLaterBroadcast():
		message := fmt.Sprintf("epoch %d of stream %q began while this broadcast, whose input has ended, was waiting", stream.Broadcast.Epoch, stream.name)
		return &wire.OpenResult{Outcome: wire.OpenSuperseded, Message: message}
	case stream.Broadcast.Epoch == broadcast.Epoch && (stream.Broadcast.Format != broadcast.Format || !slices.Equal(stream.Broadcast.Renditions, broadcast.Renditions)):
		return &wire.OpenResult{Outcome: wire.OpenInvalid, Message: fmt.Sprintf("epoch %d of stream %q was opened with other renditions or another format", broadcast.Epoch, stream.name)}
	}
	return nil
}

// attach puts request's epoch on air, and fences lower ones. checkEpoch must have passed.
func (t *table) attach(request *attachment, now time.Time) {
	stream := request.stream
	t.removeStandby(request)
	if stream.Broadcast.Epoch != request.broadcast.Epoch {
		stream.lowestEpoch = request.broadcast.Epoch
		t.fenceAttachments(stream)
		t.updateLoads(stream, -1)
		status := wire.Status{Broadcast: request.broadcast}
		if request.show != 0 { // a grant names a show that has ended until the directory learns of that
			status.Show = max(request.show, stream.endedEpoch+1)
		}
		if stream.State.IsOnAir() {
			if status.Previous = stream.Broadcast; stream.filter.newest.Epoch() == status.Previous.Epoch {
				status.PreviousLast = stream.filter.newest
			}
		}
		stream.Status, stream.show = status, request.show
		if status.Show <= request.broadcast.Epoch { // it is higher if the ended epoch itself has resumed
			stream.show = status.Show
		}
		stream.rate, stream.fullRate = request.rate, request.fullRate
		if request.ladder.Continues == 0 || stream.startedAt.IsZero() {
			stream.startedAt = request.startedAt
		}
		t.updateLoads(stream, 1)
	}
	request.state, stream.attachments = attachmentAccepted, append(stream.attachments, request)
	t.setState(stream, wire.StateLive, now)
}

func (t *table) removeStandby(removed *attachment) (wasPresent bool) {
	stream := removed.stream
	position := slices.Index(stream.standby, removed)
	if position >= 0 {
		t.updateLoads(stream, -1)
		stream.standby = slices.Delete(stream.standby, position, position+1)
		t.updateLoads(stream, 1)
	}
	return position >= 0
}

// detach removes an attachment, and reports whether the broadcast on air has ended cleanly.
func (t *table) detach(detached *attachment, isEnded bool, now time.Time) (hasEnded bool) {
	stream := detached.stream
	isDetached := func(other *attachment) bool { return other == detached }
	stream.opening = slices.DeleteFunc(stream.opening, isDetached)
	stream.backfills = slices.DeleteFunc(stream.backfills, isDetached)
	if t.removeStandby(detached) {
		isEnded = false
	} else if !slices.Contains(stream.attachments, detached) {
		return false
	}
	stream.attachments = slices.DeleteFunc(stream.attachments, isDetached)
	stream.hasDeferredEnd = stream.hasDeferredEnd || isEnded && detached.isAdmitted
	switch {
	// The takeover may have been admitted: a gateway of release 547cd82 confirms that only with the first chunk.
	case stream.hasDeferredEnd && slices.ContainsFunc(stream.standby, (*attachment).isUnconfirmedTakeover):
	case stream.hasDeferredEnd:
		t.setState(stream, wire.StateEnded, now)
		return true
	// A broadcaster may close its previous epoch before the first chunk of the next has arrived.
	case len(stream.attachments)+len(stream.standby) > 0 || stream.State != wire.StateLive:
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
		case !stream.State.IsOnAir() && stream.isLoaded && len(stream.attachments)+len(stream.standby)+len(stream.backfills)+stream.unsyncedCount == 0 && elapsed >= lingerPeriod:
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
	for _, next := range slices.Clone(stream.standby) {
		if refusal := checkEpoch(next); refusal != nil {
			t.removeStandby(next)
			t.listener.fence(next, refusal.Message)
		}
	}
	for _, fenced := range attachments {
		t.listener.fence(fenced, describeFence(stream, fenced.broadcast.Epoch))
	}
}

func (t *table) setState(stream *streamState, next wire.StreamState, now time.Time) {
	stream.hasDeferredEnd = false
	if stream.State == next {
		return
	}
	t.updateLoads(stream, -1)
	if next == wire.StateEnded {
		stream.endedEpoch, stream.follower = stream.Broadcast.Epoch, timeline.Follower{}
	} else if next == wire.StateLive && stream.endedEpoch == stream.Broadcast.Epoch {
		stream.endedEpoch = 0
	}
	stream.State, stream.changedAt, stream.cutGateway = next, now, ""
	stream.lacksInput = stream.lacksInput || next == wire.StateInterrupted
	t.updateLoads(stream, 1)
	t.listener.setStatus(stream)
}

// updateLoads adds stream to the totals, or with sign -1 removes it.
func (t *table) updateLoads(stream *streamState, sign int) {
	t.reserved.rate += float64(sign) * stream.getReservedRate()
	if stream.State.IsOnAir() {
		t.reserved.count += sign
	}
	if stream.State == wire.StateLive {
		t.attached.count, t.attached.rate = t.attached.count+sign, t.attached.rate+float64(sign)*stream.rate
	}
}

func describeFence(stream *streamState, epoch uint32) string {
	return fmt.Sprintf("epoch %d of stream %q is fenced: the origin accepts only epochs from %d", epoch, stream.name, stream.lowestEpoch)
}
