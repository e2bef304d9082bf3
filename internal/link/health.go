package link

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A path that is late but delivers gets lateTimeoutFactor times the timeout of a silent one:
	// on a machine that is short of CPU, a new handshake adds to the delay.
	lateTimeoutFactor = 3
	// clockDriftLimit is how fast two monotonic clocks may diverge.
	clockDriftLimit = 0.001
)

// Version is that of the frames that this build understands. A heartbeat of version 2 does not state it.
const Version = 3

// Conditions is a set of flags in which a relay tells its peers of faults that it may share with them.
type Conditions uint64

// A node of an earlier release reports none.
const (
	// ConditionUnsteady: all its sources are late, or several queue, or that was so a moment ago.
	ConditionUnsteady Conditions = 1 << iota
	// ConditionShortage: its sources deliver less than it needs, and it queues the viewers of some streams.
	ConditionShortage
	// ConditionIngestLate: most of its broadcasters' chunks arrive late.
	ConditionIngestLate
	_ // set by the previous release
	// ConditionPaced: since the previous heartbeat, this link has mostly waited for the sender's own rate limit.
	ConditionPaced
	_ // set by the previous release
	// ConditionSiteLimited: the copies are near their limit on the site's link, so each new one needs a reservation.
	ConditionSiteLimited
	// ConditionSiteShort: they exceed it and keep the link saturated, so the least watched must end.
	ConditionSiteShort
	// ConditionAfterCut: a moment ago it heard none of its parents.
	ConditionAfterCut
)

// Heartbeat is what one end of a link reports about itself.
type Heartbeat struct {
	Status       uint64
	Conditions   Conditions
	BacklogDelay time.Duration // see Backlog.GetDelay
	// SignedTrust is from auth.Keys.GetNextSignedTrust, so a link carries each token once.
	SignedTrust string
}

// PeerState is the peer's latest Heartbeat, and its age.
type PeerState struct {
	Heartbeat
	// HasHeartbeat is false until the first one arrives.
	HasHeartbeat bool
	// Version is the peer's, or 0 if it states none.
	Version uint64
	// Silence is the time since its arrival, and Staleness is as for Health.GetStaleness.
	Silence, Staleness time.Duration
	// PeerStaleness is as for Health.GetPeerStaleness.
	PeerStaleness time.Duration
	// QueueShare is the share of this end's latest heartbeats that have met a queue on their way. It is valid only with
	// HasQueueShare, which a new link and a node of an earlier release lack.
	QueueShare    float64
	HasQueueShare bool
}

// GetLag bounds how long ago the peer may have had media for this end that has not been received yet.
func (s PeerState) GetLag() time.Duration { return s.Staleness + s.BacklogDelay }

// Health measures from heartbeats how far behind its peer one end of a link is. It performs no I/O. Each end has
// a link clock, which is monotonic and starts with the connection; every now is a reading of the local one.
// One goroutine calls Start and HandleHeartbeat, and any may call the other methods.
type Health struct {
	// GetReadDelay, if set, returns the least time for which the latest heartbeat has waited for this process.
	GetReadDelay func() time.Duration

	// clockOffset is the least observed (local clock - peer clock), as of clockOffsetAt.
	clockOffset, clockOffsetAt time.Duration
	peerSignedTrust            string // of the latest heartbeat

	freshAt       atomic.Int64 // when the latest heartbeat would have arrived on an idle path
	heardAt       atomic.Int64 // when it did arrive
	peerStatus    atomic.Uint64
	peerStaleness atomic.Int64

	hasHeartbeat     atomic.Bool
	peerVersion      atomic.Uint64
	peerConditions   atomic.Uint64
	peerBacklogDelay atomic.Int64

	sentAt, pacingTime atomic.Int64 // of this end's latest heartbeat, and the waits since
	// latest is this end's latest heartbeat, or nil once AppendOverdueHeartbeat has repeated it.
	latest atomic.Pointer[Heartbeat]

	queue queueMeter
}

// Start records the peer's hello, which carried peerClock.
func (h *Health) Start(now, peerClock time.Duration) {
	h.clockOffset, h.clockOffsetAt = now-peerClock, now
	h.freshAt.Store(int64(now))
	h.heardAt.Store(int64(now))
}

// RecordPacing counts a write's wait for Options.Limiter.
func (h *Health) RecordPacing(delay time.Duration) { h.pacingTime.Add(int64(delay)) }

// AppendHeartbeat appends this end's heartbeat frame.
func (h *Health) AppendHeartbeat(buffer []byte, now time.Duration, heartbeat Heartbeat) []byte {
	repeated := heartbeat
	repeated.SignedTrust = ""
	buffer = h.encodeHeartbeat(buffer, now, heartbeat)
	h.latest.Store(&repeated)
	return buffer
}

// AppendOverdueHeartbeat must precede every other frame. After a pause of this process it repeats the latest heartbeat
// with the present clock. The peer would otherwise take the pause for the transit time of that frame, whose media is
// new or has the pause in its age already. It repeats a heartbeat only once, since its content is old.
func (h *Health) AppendOverdueHeartbeat(buffer []byte, now, interval time.Duration) []byte {
	if now-time.Duration(h.sentAt.Load()) < interval+timing.RetransmissionDelay {
		return buffer
	}
	if latest := h.latest.Swap(nil); latest != nil {
		return h.encodeHeartbeat(buffer, now, *latest)
	}
	return buffer
}

func (h *Health) encodeHeartbeat(buffer []byte, now time.Duration, heartbeat Heartbeat) []byte {
	if elapsed := int64(now) - h.sentAt.Swap(int64(now)); 2*h.pacingTime.Swap(0) > elapsed {
		heartbeat.Conditions |= ConditionPaced
	}
	e := wire.BeginFrame(buffer, wire.TypeLinkHeartbeat)
	e.PutDuration(now)
	e.PutDuration(h.GetStaleness(now))
	e.PutUint(heartbeat.Status)
	e.PutUint(uint64(heartbeat.Conditions))
	e.PutDuration(heartbeat.BacklogDelay)
	e.PutString(heartbeat.SignedTrust)
	e.PutUint(h.queue.getCode())
	e.PutUint(Version)
	return e.EndFrame()
}

// HandleHeartbeat records the peer's heartbeat frame.
func (h *Health) HandleHeartbeat(now time.Duration, frame wire.Frame) error {
	d := wire.NewDecoder(frame)
	peerClock, peerStaleness, peerStatus := d.GetDuration(), d.GetDuration(), d.GetUint()
	var conditions, queueCode, version uint64
	var backlogDelay time.Duration
	if len(d.GetRest()) > 0 {
		conditions, backlogDelay = d.GetUint(), d.GetDuration()
	}
	if h.peerSignedTrust = ""; len(d.GetRest()) > 0 {
		h.peerSignedTrust = d.GetString()
	}
	if len(d.GetRest()) > 0 {
		queueCode, version = d.GetUint(), d.GetUint()
	}
	if err := d.Err(); err != nil {
		return err
	}
	drift := time.Duration(float64(now-h.clockOffsetAt) * clockDriftLimit)
	h.clockOffset, h.clockOffsetAt = min(h.clockOffset+drift, now-peerClock), now
	h.freshAt.Store(int64(peerClock + h.clockOffset))
	h.heardAt.Store(int64(now))
	h.peerStaleness.Store(int64(peerStaleness))
	h.peerStatus.Store(peerStatus)
	h.peerConditions.Store(conditions)
	h.peerBacklogDelay.Store(int64(backlogDelay))
	h.peerVersion.Store(version)
	h.hasHeartbeat.Store(true)
	h.queue.peerCode.Store(queueCode)
	h.queue.recordSample(h.hasMetQueue(now - peerClock - h.clockOffset))
	return nil
}

// hasMetQueue reports whether the path, and not this process, has added delay to the latest heartbeat.
func (h *Health) hasMetQueue(delay time.Duration) bool {
	if delay >= minQueueDelay && h.GetReadDelay != nil {
		delay -= h.GetReadDelay()
	}
	return delay >= minQueueDelay
}

// CheckTimeout returns an error if the link must be closed. queueDelay is the age of the oldest unwritten frame.
func (h *Health) CheckTimeout(now, queueDelay, timeout time.Duration) error {
	switch silence, staleness := now-time.Duration(h.heardAt.Load()), h.GetStaleness(now); {
	case silence > timeout:
		return fmt.Errorf("no heartbeat for %v, limit %v", silence.Round(time.Millisecond), timeout)
	case staleness > lateTimeoutFactor*timeout:
		return fmt.Errorf("heartbeats are %v late, limit %v", staleness.Round(time.Millisecond), lateTimeoutFactor*timeout)
	case queueDelay > timeout:
		return fmt.Errorf("the send queue has waited %v, limit %v", queueDelay.Round(time.Millisecond), timeout)
	}
	return nil
}

// GetStaleness bounds how long ago the peer may have sent something that has not been received yet.
func (h *Health) GetStaleness(now time.Duration) time.Duration {
	return now - time.Duration(h.freshAt.Load())
}

// GetPeerStaleness returns the peer's GetStaleness as of its latest heartbeat.
func (h *Health) GetPeerStaleness() time.Duration { return time.Duration(h.peerStaleness.Load()) }

// GetPeerState returns what the peer's heartbeats show.
func (h *Health) GetPeerState(now time.Duration) PeerState {
	queueShare, hasQueueShare := h.queue.getPeerShare()
	return PeerState{
		QueueShare: queueShare, HasQueueShare: hasQueueShare,
		HasHeartbeat: h.hasHeartbeat.Load(), Version: h.peerVersion.Load(),
		Heartbeat: Heartbeat{
			Status:       h.peerStatus.Load(),
			Conditions:   Conditions(h.peerConditions.Load()),
			BacklogDelay: time.Duration(h.peerBacklogDelay.Load()),
		},
		Silence:       now - time.Duration(h.heardAt.Load()),
		Staleness:     h.GetStaleness(now),
		PeerStaleness: h.GetPeerStaleness(),
	}
}

// GetPeerStatus returns the status in the peer's latest heartbeat.
func (h *Health) GetPeerStatus() uint64 { return h.peerStatus.Load() }

// ComputeTransitDelay returns the least time that the frame being received has spent in queues, socket buffers or a
// pause of this process, from the link's staleness. The peer's heartbeats must have DefaultHeartbeatInterval.
func ComputeTransitDelay(staleness time.Duration) time.Duration {
	return max(staleness-DefaultHeartbeatInterval, 0)
}
