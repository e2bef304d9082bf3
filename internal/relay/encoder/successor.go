package encoder

import (
	"context"
	"slices"
	"sync"
)

// pendingRemainder is the backlog of an input that has ended, while it waits for a grant.
type pendingRemainder struct {
	stream string
	// hasSuccessor ends once a later input of the stream waits, and isSettled once that may ask for its own grant.
	hasSuccessor, isSettled context.Context
	reportSuccessor, settle context.CancelFunc
}

// remainderTable orders the grants of one process's inputs: a remainder gets a lower epoch than the stream's next
// connection, which would otherwise fence it. The zero value is ready. It is safe for concurrent use.
type remainderTable struct {
	mutex      sync.Mutex
	remainders []*pendingRemainder
}

// addRemainder makes the later inputs of stream wait until settle is called.
func (t *remainderTable) addRemainder(stream string) *pendingRemainder {
	r := &pendingRemainder{stream: stream}
	r.hasSuccessor, r.reportSuccessor = context.WithCancel(context.Background())
	isSettled, cancel := context.WithCancel(context.Background())
	r.isSettled, r.settle = isSettled, func() {
		cancel()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.remainders = slices.DeleteFunc(t.remainders, func(other *pendingRemainder) bool { return other == r })
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remainders = append(t.remainders, r)
	return r
}

// waitForRemainders returns once the present remainders of stream are settled, or ctx ends.
func (t *remainderTable) waitForRemainders(ctx context.Context, stream string) {
	t.mutex.Lock()
	remainders := slices.DeleteFunc(slices.Clone(t.remainders), func(r *pendingRemainder) bool { return r.stream != stream })
	t.mutex.Unlock()
	for _, r := range remainders {
		r.reportSuccessor()
		select {
		case <-r.isSettled.Done():
		case <-ctx.Done():
		}
	}
}
