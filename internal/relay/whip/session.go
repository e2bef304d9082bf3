package whip

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/time/rate"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/webrtcinput"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A token's bitrate is a peak with audio. A browser's video gets videoBitrateShare of it, less audioBitrate.
	videoBitrateShare = 0.8
	audioBitrate      = 160_000
	minVideoBitrate   = 50_000

	// A browser trickles a few candidates for each of its interfaces, and restarts ICE at most every few seconds.
	updateRate  = 2
	updateBurst = 64
)

// The values of Status.State.
const (
	stateConnecting = "connecting"
	stateQueued     = "queued"
	stateLive       = "live"
	stateEnded      = "ended"
)

// Status is the body of the response to a GET of a session.
type Status struct {
	State string `json:"state"`
	// Refusal says what a queued session waits for, and why one has ended unless its sender ended it.
	Refusal *wire.Refusal `json:"refusal,omitempty"`
	// Warning is for the seller of a live session, such as that its bitrates displace viewers.
	Warning string `json:"warning,omitempty"`
	// LastEpoch ends the grant of a session that has been on air.
	LastEpoch   uint32 `json:"last_epoch,omitempty"`
	IsDraining  bool   `json:"draining"`
	ViewerCount int    `json:"viewer_count"`
}

// session is one sender, and the media.Source of its Request.
type session struct {
	server       *Server
	id, stream   string
	offer        string
	tokenBitrate uint64
	// checkReconnection is nil unless the offer names a previous session.
	checkReconnection func() *wire.Refusal

	// answered is closed by finishAnswer, once either offerErr or the fields after it are set.
	answered      chan struct{}
	finishAnswer  func()
	offerErr      error
	peer          *webrtcinput.Peer
	answer        string
	updateLimiter *rate.Limiter

	hasFrame bool

	mutex  sync.Mutex
	status Status
}

// run publishes the session, and then keeps its status for a while.
func (s *session) run(ctx context.Context, request Request) {
	defer s.finishAnswer()
	s.setStatus(Status{State: stateConnecting})
	request.Source, request.OnEvent = s, s.handleEvent
	err := panics.Call(func() error { return s.server.Publish(ctx, request) })
	defer s.server.sessions.removeLater(s)
	if s.offerErr != nil {
		return
	} else if s.peer == nil {
		s.offerErr = cmp.Or(err, errors.New("the session ended before its answer"))
		return
	}
	ended := Status{State: stateEnded}
	if err != nil {
		ended.Refusal = convertToRefusal(err)
	}
	s.setStatus(ended)
	s.peer.Close()
}

// ReadSample implements media.Source.
func (s *session) ReadSample() (media.Sample, error) {
	if s.peer == nil && s.offerErr == nil {
		s.offerErr = s.negotiate()
		s.finishAnswer()
	}
	if s.offerErr != nil {
		return media.Sample{}, s.offerErr
	}
	sample, err := s.peer.ReadSample()
	if len(sample.Data) > 0 && !s.hasFrame {
		s.hasFrame = true
		s.server.sessions.markConnected(s)
	}
	return sample, err
}

func (s *session) negotiate() error {
	if err := s.server.sessions.add(s); err != nil {
		return err
	}
	if s.checkReconnection != nil {
		if refusal := s.checkReconnection(); refusal != nil {
			return refusal
		}
	}
	var maxVideoBitrate uint64
	if s.tokenBitrate > 0 {
		maxVideoBitrate = uint64(max(videoBitrateShare*float64(s.tokenBitrate)-audioBitrate, minVideoBitrate))
	}
	peer, answer, err := s.server.Listener.Accept(s.offer, maxVideoBitrate)
	if err == nil {
		s.peer, s.answer, s.offer = peer, answer, ""
		s.updateLimiter = rate.NewLimiter(updateRate, updateBurst)
	}
	return err
}

func (s *session) handleEvent(event client.PublisherEvent) {
	switch event.Kind {
	case client.PublisherConnected, client.PublisherLadderChanged:
		s.setStatus(Status{State: stateLive, Warning: event.Warning, LastEpoch: event.LastEpoch})
	case client.PublisherQueued:
		refusal := wire.Refusal{Code: wire.CodeQueued}
		if cause, isRefusal := errors.AsType[*wire.Refusal](event.Err); isRefusal {
			refusal.Message, refusal.Reason = cause.Message, cause.Reason
		}
		refusal.EstimatedWaitMillis = event.EstimatedWait.Milliseconds()
		s.setStatus(Status{State: stateQueued, Refusal: &refusal})
	case client.PublisherUnavailable:
		s.setStatus(Status{State: stateConnecting})
	}
}

// setStatus does nothing once the session has ended, since its publisher outlives it.
func (s *session) setStatus(status Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.status.State != stateEnded {
		status.LastEpoch = max(status.LastEpoch, s.status.LastEpoch)
		s.status = status
	}
}

func (s *session) getStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}
