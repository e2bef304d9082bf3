package whip

import (
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// statusRetention is how long the status of a session that has ended can be read.
	statusRetention = 10 * time.Second
	// maxStreamSessionCount includes the sessions that have ended, so it also bounds the rate of one token's offers.
	maxStreamSessionCount = 16
	// maxPendingCount bounds the sessions that have sent no frame yet. Each takes about 0.5 MB.
	maxPendingCount = 256
)

// sessionTable holds the sessions whose senders are authorized. It is safe for concurrent use.
type sessionTable struct {
	mutex    sync.Mutex
	byStream map[string][]*session
	pending  map[*session]bool
}

// add returns a *wire.Refusal at a limit.
func (t *sessionTable) add(added *session) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refusal := &wire.Refusal{Code: wire.CodeUnavailable}
	switch {
	case len(t.byStream[added.stream]) >= maxStreamSessionCount:
		refusal.Message = fmt.Sprintf("this relay has its limit of %d recent WHIP sessions of stream %q",
			maxStreamSessionCount, added.stream)
		return refusal
	case len(t.pending) >= maxPendingCount:
		refusal.Message = fmt.Sprintf("this relay has its limit of %d WHIP sessions that are connecting", maxPendingCount)
		return refusal
	case t.byStream == nil:
		t.byStream, t.pending = map[string][]*session{}, map[*session]bool{}
	}
	t.byStream[added.stream] = append(t.byStream[added.stream], added)
	t.pending[added] = true
	return nil
}

func (t *sessionTable) markConnected(connected *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.pending, connected)
}

// removeLater does nothing for a session that was not added.
func (t *sessionTable) removeLater(ended *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.pending, ended)
	if !slices.Contains(t.byStream[ended.stream], ended) {
		return
	}
	time.AfterFunc(statusRetention, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		remaining := slices.DeleteFunc(t.byStream[ended.stream], func(other *session) bool { return other == ended })
		if t.byStream[ended.stream] = remaining; len(remaining) == 0 {
			delete(t.byStream, ended.stream)
		}
	})
}

// find returns a session whose answer has been sent, or nil.
func (t *sessionTable) find(stream, id string) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, candidate := range t.byStream[stream] {
		if subtle.ConstantTimeCompare([]byte(candidate.id), []byte(id)) == 1 {
			return candidate
		}
	}
	return nil
}

func (t *sessionTable) listStreams() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(maps.Keys(t.byStream))
}
