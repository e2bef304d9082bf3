package directory

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// cueTimeout covers an edge's first report of a new broadcaster, and its next heartbeat.
const cueTimeout = 6 * time.Second

var sellerRequests = []string{"POST cues", "POST clips", "DELETE clips/ID", "GET recordings"}

func newRevokedTokenError(stream string) error {
	return fmt.Errorf("%w: the publish token of stream %q has been revoked", leader.ErrForbidden, stream)
}

// verifySellerToken accepts a request for cues or clips with a publish token of its stream, which a backend can sign.
func (s *server) verifySellerToken(request *http.Request) (right auth.PublishRight, ok bool) {
	path, hasPrefix := strings.CutPrefix(request.URL.Path, "/v1/streams/")
	stream, resource, _ := strings.Cut(path, "/")
	if id, isClip := strings.CutPrefix(resource, "clips/"); isClip && !strings.Contains(id, "/") {
		resource = "clips/ID"
	}
	if !hasPrefix || !slices.Contains(sellerRequests, request.Method+" "+resource) {
		return right, false
	}
	right, err := s.keys.VerifyPublishToken(auth.GetRequestToken(request), stream)
	return right, err == nil
}

// serveCue answers once the stream's gateway has been sent the cue.
func (t *term) serveCue(request *http.Request) (any, error) {
	stream := request.PathValue("name")
	posted, err := t.postCue(request, stream)
	if err != nil {
		return nil, err
	}
	select {
	case <-posted.Sent:
	case <-request.Context().Done():
	case <-time.After(cueTimeout):
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tracker.GetCueBoard().Withdraw(stream, posted) {
		return nil, fmt.Errorf("%w: no gateway has reported video of stream %q for %v",
			state.ErrConflict, stream, cueTimeout)
	}
	return admin.CueReceipt{ID: posted.ID, Show: t.state.GetGrantedShow(stream)}, nil
}

func (t *term) postCue(request *http.Request, stream string) (*leader.PostedCue, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxAdminBodyBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: %w; a cue has at most %d bytes", state.ErrInvalid, err, cue.MaxSize)
	}
	data, err := cue.Compact(body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	right, isPublishToken := t.verifySellerToken(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record, isKnown := t.state.Streams[stream]
	if !isKnown {
		return nil, fmt.Errorf("%w: stream %q", state.ErrNotFound, stream)
	}
	if isPublishToken && record.IsRevoked(right.IssuedAt.Unix()) {
		return nil, newRevokedTokenError(stream)
	}
	posted, err := t.cueRequests.postOnce(stream, getRequestID(request), t.number, t.getElapsed(), func() (*leader.PostedCue, error) {
		return t.tracker.GetCueBoard().Post(t.state, stream, data, time.Now())
	})
	if err == nil {
		posted.AddWaiter()
	}
	return posted, err
}
