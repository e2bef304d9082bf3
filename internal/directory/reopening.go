package directory

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// tokenExtension outlasts a reopening's wait in the queue.
const tokenExtension = 10 * time.Minute

// authorizeOpen returns the issue time of the request's token. That token's expiry does not apply to the broadcaster
// that is on air, which needs another grant once it has used the epochs of its present one.
func (t *term) authorizeOpen(peer auth.Identity, request *protocol.OpenRequest) (issuedAt int64, extension auth.TokenExtension, err error) {
	if request.PreviousGrant != "" {
		right, tokenErr := t.keys.VerifyExpiredPublishToken(request.Token, request.Stream)
		if tokenErr != nil {
			err = errors.Join(topology.ErrRevoked, tokenErr)
		} else if err = t.checkOnAir(request); err == nil {
			return right.IssuedAt.Unix(), t.makeExtension(request), nil
		}
		if auth.IsPublishTokenExpired(request.Token) {
			return 0, extension, err
		}
	}
	issuedAt, err = t.findIssueTime(peer, request)
	return issuedAt, extension, err
}

// makeExtension needs a request that checkOnAir has accepted. An end that is not reported yet is left to the halls.
func (t *term) makeExtension(request *protocol.OpenRequest) auth.TokenExtension {
	extension := auth.TokenExtension{ExtendedUntil: t.getGatewayTime().Add(tokenExtension).Unix()}
	if auth.IsPublishTokenExpired(request.Token) {
		previous, _ := t.keys.VerifyGrant(request.PreviousGrant) // checkOnAir has verified it
		extension.ContinuedEpoch = cmp.Or(previous.ContinuedEpoch, previous.Epoch)
	}
	return extension
}

// getGatewayTime returns the present as a gateway judges an extension. The relays' ticket clock keeps any lead that the
// cluster's first relay had.
func (t *term) getGatewayTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.UnixMilli(max(t.getTokenTime().UnixMilli(), t.tracker.GetClusterTime(t.getElapsed())))
}

// checkOnAir returns nil if the origins report the epoch of request.PreviousGrant, and state.ErrUnavailable if they may yet.
// They report none after a restart, or once a reopening has waited for timing.BroadcastGrace. The open show is then taken
// to be the caller's, if no origin stores its end, and no later epoch has been granted or else attached in either hall.
func (t *term) checkOnAir(request *protocol.OpenRequest) error {
	previous, err := t.keys.VerifyGrant(request.PreviousGrant)
	if err != nil || previous.Stream != request.Stream {
		return errors.Join(topology.ErrRevoked, err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reportedEpoch := t.tracker.GetStreamTotals().Get(request.Stream).GetEpoch()
	show, isShowOpen := t.state.Shows[request.Stream]
	end := t.tracker.FindStreamEnd(t.state, request.Stream, t.getElapsed())
	endedEpoch := max(end.EndedEpoch, t.state.Terminated[request.Stream].Epoch)
	// Unused grants are ignored only after an outage, since each of them restarts the show's timeout.
	isLastStored := end.IsAfterOutage && end.IsComplete && previous.HasEpoch(end.LastEpoch)
	isLatest := previous.HasEpoch(t.state.Streams[request.Stream].Epoch) || isLastStored
	switch {
	case previous.GetLastEpoch() < max(reportedEpoch, show.Epoch):
	case previous.Epoch < max(t.state.GetGrantedShow(request.Stream), endedEpoch+1):
	case previous.HasEpoch(reportedEpoch),
		reportedEpoch == 0 && isShowOpen && !end.IsPending && isLatest:
		return nil
	case isShowOpen:
		return fmt.Errorf("%w: no origin reports epoch %d of stream %q yet", state.ErrUnavailable, previous.Epoch, request.Stream)
	}
	return fmt.Errorf("%w: the token has expired, and epoch %d of stream %q is not on air", topology.ErrRevoked, previous.Epoch, request.Stream)
}
