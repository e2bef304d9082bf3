package directory

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// cueRequest is a request that has posted a cue.
type cueRequest struct {
	nonce    uint64
	postedAt time.Duration
	posted   *leader.PostedCue
}

// cueRequestLog does for one term's cues what state.State.TargetChanges does for commands. It needs server.mutex.
type cueRequestLog struct {
	byStream map[string][]cueRequest // oldest first
	sweptAt  time.Duration
}

// postOnce calls post unless the request of id has delivered its cue already, or stream has had a later one.
// termNumber is the present term, and now the time in it.
func (l *cueRequestLog) postOnce(
	stream string, id *requestID, termNumber uint64, now time.Duration, post func() (*leader.PostedCue, error),
) (*leader.PostedCue, error) {
	if id == nil {
		return post()
	}
	if id.termNumber != termNumber || now-id.elapsed > requestIDLifetime {
		return nil, fmt.Errorf("%w: it has expired, or is of another leader", state.ErrStaleRequest)
	}
	l.dropExpired(now)
	for _, earlier := range l.byStream[stream] {
		if earlier.nonce == id.Nonce {
			select {
			case <-earlier.posted.Sent:
				return earlier.posted, nil
			default:
			}
		} else if earlier.postedAt > id.elapsed {
			return nil, fmt.Errorf("%w: stream %q has a later cue", state.ErrStaleRequest, stream)
		}
	}
	posted, err := post()
	if err == nil {
		isSameCue := func(earlier cueRequest) bool { return earlier.posted == posted }
		l.byStream[stream] = append(slices.DeleteFunc(l.byStream[stream], isSameCue), cueRequest{id.Nonce, now, posted})
	}
	return posted, err
}

func (l *cueRequestLog) dropExpired(now time.Duration) {
	if l.byStream != nil && now-l.sweptAt < requestIDLifetime {
		return
	}
	retained := map[string][]cueRequest{}
	for stream, requests := range l.byStream {
		isExpired := func(request cueRequest) bool { return now-request.postedAt > requestIDLifetime }
		if requests = slices.DeleteFunc(requests, isExpired); len(requests) > 0 {
			retained[stream] = requests
		}
	}
	l.byStream, l.sweptAt = retained, now
}
