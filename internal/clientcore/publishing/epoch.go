package publishing

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ShowObserver receives a Show's events. Its methods may only read the Show. Those that Observer has too mean the
// same, and concern the connection of the epoch that is on air.
type ShowObserver interface {
	OnConnect(relay, cause string)
	OnDisconnect(relay string, cause error)
	OnWait(delay time.Duration, outcome race.Outcome)
	OnHandoffDeclined(relay string, reason wire.HandoffReason, outcome race.Outcome)
	OnAck(relay string, epoch uint32, indexes wire.IndexRanges)
	OnLoss(relay string, epoch uint32, indexes wire.IndexRanges)
	// OnFinish reports that the show has left the air. Only OnAck and OnLoss follow, until Show.IsDone.
	OnFinish(relay string, refusal *wire.Refusal)

	// OnLadderReady reports that the cluster has reserved the ladder of RequestLadder.
	OnLadderReady()
	// OnLadderLost reports that the cluster has refused or ended that reservation for good.
	OnLadderLost(refusal *wire.Refusal)
	// OnLadderChange reports that epoch has gone on air through relay. The previous epoch's connection is closed.
	OnLadderChange(relay string, epoch uint32, renditions []segment.Rendition)
}

// epoch is one Machine of a Show, and its Observer.
type epoch struct {
	*Machine
	show *Show

	// isRefused: it was refused for capacity, and the show has an alternative to waiting.
	isRefused     bool
	refusingRelay string
	refusal       *wire.Refusal // of OnFinish
	wasQueued     bool

	// ladder has the renditions that Write takes once the show has switched to it. It may send only the lowest.
	ladder []segment.Rendition
	// awaitsAnnouncement: the show has switched to it, and OnLadderChange is still to come.
	awaitsAnnouncement bool
}

func (e *epoch) getRenditions() []segment.Rendition { return e.config.Request.Broadcast.Renditions }

func (e *epoch) isSuperseded() bool { return e.refusal != nil && e.refusal.Code == wire.CodeSuperseded }

// announce reports, once, that e has replaced the previous epoch.
func (e *epoch) announce(relay string) {
	if e.awaitsAnnouncement {
		e.awaitsAnnouncement = false
		e.show.observer.OnLadderChange(relay, e.GetEpoch(), e.getRenditions())
	}
}

func (e *epoch) isOnAir() bool {
	return e == e.show.previous || e == e.show.current && e.show.previous == nil && e.show.phase != phaseOffAir
}

// getHandoverTimeout returns how long e stays on air after its last chunk.
func (e *epoch) getHandoverTimeout() time.Duration {
	switch {
	case e.CountUnacked() == 0 || e.state == stateFinished:
		return 0
	case !e.buffer.hasLiveBacklog():
		return storedHandoverTimeout
	}
	return max(handoverTimeout, 2*wire.IngestSilenceTimeout+e.latency.GetSetupTime(&race.Attempt{}))
}

func (e *epoch) OnConnect(relay, cause string) {
	if e.isOnAir() {
		e.show.observer.OnConnect(relay, cause)
		e.announce(relay)
	} else if e == e.show.next && cause == CauseOpen && !e.show.isAutomatic {
		e.show.observer.OnLadderReady()
	}
}

func (e *epoch) OnDisconnect(relay string, cause error) {
	if e.isOnAir() {
		e.show.observer.OnDisconnect(relay, cause)
	}
}

func (e *epoch) OnWait(delay time.Duration, outcome race.Outcome) {
	isQueued := outcome.Refusal != nil && outcome.Refusal.Code == wire.CodeQueued
	e.wasQueued = e.wasQueued || isQueued
	hasAlternative := isQueued && e.config.Request.Ladder.AcceptLower || e == e.show.next && e.show.isAutomatic
	switch {
	case e.state == stateOpening && hasAlternative:
		e.isRefused, e.refusingRelay = true, outcome.Relay
	case e.isOnAir():
		e.show.observer.OnWait(delay, outcome)
	}
}

func (e *epoch) OnHandoffDeclined(relay string, reason wire.HandoffReason, outcome race.Outcome) {
	if e.isOnAir() {
		e.show.observer.OnHandoffDeclined(relay, reason, outcome)
	}
}

func (e *epoch) OnAck(relay string, indexes wire.IndexRanges) {
	e.show.observer.OnAck(relay, e.GetEpoch(), indexes)
}

func (e *epoch) OnLoss(relay string, indexes wire.IndexRanges) {
	e.show.observer.OnLoss(relay, e.GetEpoch(), indexes)
}

func (e *epoch) OnFinish(_ string, refusal *wire.Refusal) { e.refusal = refusal }
