package forwarding

import (
	"fmt"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// selectEpoch sets the request's epoch, unless it names one, and checks it against grant.
func (e *Exchange) selectEpoch(grant *auth.Grant) error {
	request := &e.request
	if request.Broadcast.Epoch == 0 {
		request.Broadcast.Epoch = grant.Epoch
	}
	epoch, continuedEpoch := request.Broadcast.Epoch, request.Ladder.Continues
	e.isLaterEpoch = epoch > grant.Epoch
	switch {
	case !grant.HasEpoch(epoch):
		return fmt.Errorf("the grant covers epochs %d to %d, and not %d", grant.Epoch, grant.GetLastEpoch(), epoch)
	case continuedEpoch >= epoch:
		return fmt.Errorf("epoch %d of the grant cannot continue epoch %d", epoch, continuedEpoch)
	case e.isLaterEpoch && continuedEpoch < grant.Epoch:
		return fmt.Errorf("parameter continues is %d, expected an earlier epoch of the grant than %d", continuedEpoch, epoch)
	}
	return nil
}

// hasPreviousTicket reports whether the request has a valid resume ticket of an earlier epoch of grant.
func (e *Exchange) hasPreviousTicket(grant *auth.Grant) bool {
	request := &e.request
	ticket, isValid := verifyStreamTicket(e.gateway.options.Keys, request.PreviousTicket, request.Stream, e.receivedAt)
	ticketEpoch := uint32(ticket.Session)
	return isValid && grant.HasEpoch(ticketEpoch) && ticketEpoch < request.Broadcast.Epoch
}

// findPreviousSession returns that of the same grant's epoch which the request continues, if that is attached here.
func (e *Exchange) findPreviousSession() *Session {
	if !e.isLaterEpoch || e.request.IsBackfill {
		return nil
	}
	for _, session := range e.gateway.listSessions() {
		isPrevious := session.broadcast.Epoch == e.request.Ladder.Continues && session.grant == e.request.Grant
		if isPrevious && !session.isBackfill && session.hasBeenAdmitted() {
			return session
		}
	}
	return nil
}

func (e *Exchange) findPreviousReservation() *reservation {
	if previous := e.findPreviousSession(); previous != nil {
		return previous.reservation
	}
	return nil
}

func (s *Session) hasBeenAdmitted() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isAdmitted
}

// needsRenewal reports whether the halls should see the stream's present headroom, which the directory then withholds
// from other streams. Without the directory, the one in the grant applies.
func (e *Exchange) needsRenewal() bool {
	switch {
	case e.isResume || e.request.IsBackfill:
		return false
	case e.isLaterEpoch: // the audience may have come after the grant
		previous := e.findPreviousSession()
		return previous == nil || raisesBitrate(&previous.broadcast, &e.request.Broadcast)
	}
	return e.hasHeadroom && (e.waited > 0 || !e.isWithinReservation(e.request.Grant))
}

// raisesBitrate reports whether next gives the viewers of some rendition more bit/s, by its name or its index.
func raisesBitrate(previous, next *segment.Broadcast) bool {
	for index, rendition := range previous.Renditions {
		byName := next.Renditions[next.FindSuccessor(rendition)]
		byIndex := next.Renditions[min(index, len(next.Renditions)-1)]
		if byName.Bitrate > rendition.Bitrate || (byName.Name != rendition.Name && byIndex.Bitrate > rendition.Bitrate) {
			return true
		}
	}
	return false
}
