package publishing

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Every change of epoch has two steps. RequestLadder attaches the next epoch beside the one on air, and SwitchLadder
// gives it the following chunks. A caller that can stay waits for LadderReady in between. One that cannot switches at
// once, and its chunks wait in the resend buffer for the admission.

// A new epoch's first chunk, like an end record, takes an epoch off the air. It waits for that epoch's last segments.
const (
	// storedHandoverTimeout applies once every segment is in a hall or too old to show.
	storedHandoverTimeout = 500 * time.Millisecond
	// handoverTimeout allows for a resume, and leaves the first segment time to reach its viewers.
	handoverTimeout = 2500 * time.Millisecond
	// admissionTimeout is how long an epoch stays attached for a successor that is not admitted yet. Viewers are then
	// told of the interruption.
	admissionTimeout = 1500 * time.Millisecond
	// maxUpgradeUnacked: with more unacknowledged segments a hall is behind, and an upgrade waits.
	maxUpgradeUnacked = 1
)

// Errors of a change of ladder.
var (
	ErrNoLadder         = errors.New("no ladder is prepared, or its reservation has ended")
	ErrChangeInProgress = errors.New("the previous change of ladder is still in progress")
	ErrNoEpoch          = errors.New("the broadcast has left the air, and its grant has no further epoch")
)

// LadderRequest describes the next epoch.
type LadderRequest struct {
	Renditions   []segment.Rendition
	IsWithdrawal bool // see wire.LadderTerms
	// KeepsLowest: a show that omits its highest renditions sends no more than now, until it is upgraded.
	KeepsLowest bool
}

// LadderState is the cluster's answer to RequestLadder so far.
type LadderState uint8

// The values of LadderState.
const (
	LadderNone    LadderState = iota // there is no request, or it was refused for good
	LadderPending                    // there is no answer yet
	LadderQueued                     // the cluster has had no capacity, and is asked again
	LadderReady                      // the capacity is reserved
)

// Status is what a source needs to know of its show.
type Status struct {
	// Epoch takes the next chunk. It is 0 while it waits for a grant.
	Epoch uint32
	// LastEpoch ends the range of its grant. A change after that epoch needs the directory.
	LastEpoch uint32
	// FirstNumber and FirstDiscontinuity are those of its wire.IngestSession.
	FirstNumber, FirstDiscontinuity uint64

	IsAdmitted bool // Epoch is
	Ladder     LadderState
	CanSwitch  bool  // no earlier change of ladder is in progress
	Err        error // why the cluster has taken the show off the air, or nil
	IsStoring  bool  // in spite of Err; see Config.StoresAfterTakeover
	// UplinkBitrate is the bit/s that the uplink is known to carry, or 0 if it has never been too slow.
	UplinkBitrate uint64
}

// GetLastEpoch returns Status.LastEpoch.
func (s *Show) GetLastEpoch() uint32 { return max(s.current.lastEpoch, s.GetEpoch()) }

// GetStatus returns the show's status at now.
func (s *Show) GetStatus(now time.Duration) Status {
	status := Status{
		Epoch: s.GetEpoch(), FirstNumber: s.GetFirstNumber(), FirstDiscontinuity: s.GetFirstDiscontinuity(),
		IsAdmitted: s.current.isAccepted(), Ladder: s.getLadderState(), CanSwitch: s.canSwitch(now),
		IsStoring: s.isStoring, LastEpoch: s.GetLastEpoch(), UplinkBitrate: s.GetUplinkBitrate(),
	}
	if s.refusal != nil {
		status.Err = s.refusal
	}
	return status
}

func (s *Show) getLadderState() LadderState {
	switch {
	case s.next == nil || s.isAutomatic:
		return LadderNone
	case s.next.isAccepted() || s.isStoring:
		return LadderReady
	case s.next.wasQueued:
		return LadderQueued
	}
	return LadderPending
}

// canSwitch lets a change finish, until its first segment is too old to be shown in any case.
func (s *Show) canSwitch(now time.Duration) bool {
	if s.previous == nil && s.current.isAccepted() && !s.isStoring {
		return true
	}
	isOverdue := s.isStoring || now-s.switchedAt >= wire.IngestLiveWindow
	return isOverdue && s.current.canBackfill() && len(s.backfills) < maxBackfillCount-1
}

// RequestLadder attaches an epoch beside the open one, in place of any that was requested earlier. It retries until
// ShowObserver.OnLadderReady or OnLadderLost, or until CancelLadder. Only after the last epoch of a grant does that
// need the directory.
func (s *Show) RequestLadder(request LadderRequest) error {
	s.CancelLadder()
	current := s.current
	hasLaterEpoch := current.epoch < current.lastEpoch
	switch {
	case s.phase != phaseOnAir && !(s.isStoring && hasLaterEpoch):
		return ErrNoEpoch
	case !current.canBackfill():
		return ErrChangeInProgress
	}
	terms := wire.LadderTerms{Continues: current.epoch, IsWithdrawal: request.IsWithdrawal}
	sent := s.limitToUplink(request.Renditions)
	if request.KeepsLowest && s.isLow() {
		sent = sent[:min(len(sent), len(s.GetRenditions()))]
	}
	if len(sent) < len(request.Renditions) {
		terms.FullBitrate = (&segment.Broadcast{Renditions: request.Renditions}).SumBitrates()
	}
	relays := current.listKnownRelays()
	next := s.newEpoch(sent, terms, relays[0])
	next.config.Request.Broadcast.Omitted = request.Renditions[len(sent):]
	next.ladder, next.inheritedRelays = request.Renditions, relays
	if hasLaterEpoch {
		next.shareGrant(current.Machine)
	} else {
		next.config.Request.PreviousGrant = s.GetGrant()
	}
	if s.isStoring {
		next.Stop()
	}
	s.next, s.isAutomatic = next, false
	return nil
}

// shareGrant makes m the epoch after that of previous.
func (m *Machine) shareGrant(previous *Machine) {
	m.epoch, m.lastEpoch = previous.epoch+1, previous.lastEpoch
	request := &m.config.Request
	request.Grant, request.Broadcast.Epoch = previous.config.Request.Grant, m.epoch
	request.PreviousTicket = previous.config.Request.PreviousTicket
	if previous.isAccepted() {
		request.PreviousTicket = previous.current.session.Ticket
	}
}

// CancelLadder releases the requested ladder, if there is one.
func (s *Show) CancelLadder() {
	if s.next != nil {
		s.next.Stop()
		s.next = nil
	}
}

// reviewNextEpoch gives up a requested epoch that cannot follow the current one.
func (s *Show) reviewNextEpoch() {
	next := s.next
	if next == nil {
		return
	}
	hasLostPredecessor := next.config.Request.Ladder.Continues != s.GetEpoch() // see requestNextGrant
	if next.state != stateFinished && !next.isRefused && !hasLostPredecessor {
		return
	}
	s.isTokenRefused = next.refusal != nil && next.refusal.Code == wire.CodeUnauthorized
	s.CancelLadder()
	if !s.isAutomatic && next.refusal != nil {
		s.observer.OnLadderLost(next.refusal)
	}
}

// SwitchLadder makes Write take chunks of the requested ladder. An incomplete segment is ended as it is.
func (s *Show) SwitchLadder(now time.Duration) error {
	switch {
	case s.getLadderState() == LadderNone:
		return ErrNoLadder
	case !s.canSwitch(now):
		return ErrChangeInProgress
	}
	if err := s.current.endSegment(now); err != nil {
		return err
	}
	s.config.Request.Broadcast.Renditions = s.next.ladder
	s.switchEpoch(now)
	return nil
}

func (s *Show) switchEpoch(now time.Duration) {
	if s.previous != nil {
		s.finishHandover(now)
	}
	outgoing := s.current
	s.current, s.next, s.switchedAt = s.next, nil, now
	s.current.anchor.CaptureTime, s.current.awaitsAnnouncement = outgoing.anchor.CaptureTime, true
	if outgoing.isAccepted() && !s.isStoring {
		s.previous, s.current.isHeld = outgoing, true
		return
	}
	s.retireEpoch(now, outgoing)
	if s.current.isAccepted() {
		s.current.announce(s.GetRelay())
	}
}

// getHandoverDeadline returns when current may send, or race.Never if it does already or has nothing to send.
func (s *Show) getHandoverDeadline() time.Duration {
	if s.previous == nil || len(s.current.buffer.segments) == 0 {
		return race.Never
	}
	timeout := s.previous.getHandoverTimeout()
	if !s.current.isAccepted() && !s.current.wasQueued {
		timeout = max(timeout, admissionTimeout)
	}
	return s.switchedAt + timeout
}

func (s *Show) finishHandover(now time.Duration) {
	previous, current := s.previous, s.current
	s.previous, current.isHeld = nil, false
	// On a slow uplink, bytes that the backfill repeats would delay the new epoch.
	previous.current.IsAbandoned = s.uplink.isSlow && len(previous.current.transit.unconfirmed) > 0
	s.retireEpoch(now, previous)
	if !current.isAccepted() {
		s.observer.OnDisconnect(previous.GetRelay(), ErrNextEpochWaits)
		return
	}
	current.requestOutput()
	current.announce(current.GetRelay())
}

// isLow reports whether the highest renditions are not sent.
func (s *Show) isLow() bool {
	return len(s.GetRenditions()) < len(s.config.Request.Broadcast.Renditions)
}

// canUpgrade reports whether an upgrade would delay no segment.
func (s *Show) canUpgrade() bool {
	return s.phase == phaseOnAir && s.previous == nil && s.countSendable() <= maxUpgradeUnacked
}

// startUpgrade requests the renditions that the uplink carries, if they are more than are sent. Unless the cluster has
// offered that, it gets only capacity for which no other stream waits.
func (s *Show) startUpgrade(isOffered bool) {
	isMore := len(s.limitToUplink(s.config.Request.Broadcast.Renditions)) > len(s.GetRenditions())
	if s.next == nil && isMore && (s.canUpgrade() || !isOffered) && s.requestAutomaticLadder(LadderRequest{}) {
		s.next.config.Request.Ladder.AcceptLower = !isOffered
	}
}

// requestAutomaticLadder requests as many of the source's renditions as the uplink carries, and reports whether it did.
func (s *Show) requestAutomaticLadder(request LadderRequest) bool {
	request.Renditions = s.config.Request.Broadcast.Renditions
	s.isAutomatic = !s.isTokenRefused && s.RequestLadder(request) == nil
	return s.isAutomatic
}

// isDropRequested reports whether the show itself has requested fewer renditions than it sends.
func (s *Show) isDropRequested() bool {
	return s.next != nil && s.isAutomatic && len(s.next.getRenditions()) < len(s.GetRenditions())
}

// switchIfReady is called where the next chunk starts with a keyframe.
func (s *Show) switchIfReady(now time.Duration) {
	if s.next == nil || !s.isAutomatic || s.next.state != stateAttached || s.current.offset != 0 {
		return
	}
	if s.canUpgrade() || s.isDropRequested() && s.canSwitch(now) {
		s.switchEpoch(now)
	}
}
