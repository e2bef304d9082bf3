package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
)

const (
	// maxSenderCount requests of a callQueue are in flight. With two, a call need not wait for the previous commit.
	maxSenderCount = 2
	// maxCallsPerPath of a batch have the same path, so that a flood of token checks displaces no open.
	maxCallsPerPath = 64
	// batchTimeout ends a request that the leader has neither answered nor refused.
	batchTimeout = 10 * time.Second
)

// callQueue sends calls to the leader in batches. Its load there does not depend on how many callers wait, give up or
// retry: a request is not cancelled for them, and after a failed one its sender waits for an answered heartbeat. The
// newest calls are sent first, since the oldest are about to time out. See journal/directory-overload.md.
type callQueue struct {
	// sendBatch returns the outcome of each of calls, or an error for all of them.
	sendBatch func(calls []protocol.Call) ([]callOutcome, error)
	answered  *signal // after each successful heartbeat

	mutex       sync.Mutex
	waiting     []*queuedCall // by ascending startedAt
	senderCount int
}

type queuedCall struct {
	protocol.Call
	ctx       context.Context
	startedAt time.Time
	done      chan callOutcome
}

type callOutcome struct {
	body json.RawMessage
	err  error
}

// callLeader repeats a request after each successful heartbeat, until it is answered or ctx ends.
func (q *callQueue) callLeader(ctx context.Context, path string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	call := &queuedCall{protocol.Call{Path: path, Body: body}, ctx, time.Now(), make(chan callOutcome, 1)}
	var failure error
	for ctx.Err() == nil {
		answered := q.answered.getChannel()
		q.addCall(call)
		select {
		case <-ctx.Done():
		case outcome := <-call.done:
			if failure = outcome.err; failure == nil {
				return json.Unmarshal(outcome.body, reply)
			} else if IsFinal(failure) {
				return failure
			}
		}
		select {
		case <-ctx.Done():
		case <-answered:
		}
	}
	if failure == nil {
		return fmt.Errorf("the directory has not answered: %w", ctx.Err())
	}
	return fmt.Errorf("the directory is unavailable: %w; last attempt: %v", ctx.Err(), failure)
}

func (q *callQueue) addCall(call *queuedCall) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.waiting) > 0 && q.waiting[0].ctx.Err() != nil {
		q.waiting = q.waiting[1:]
	}
	index, _ := slices.BinarySearchFunc(q.waiting, call.startedAt, func(other *queuedCall, startedAt time.Time) int {
		return cmp.Or(other.startedAt.Compare(startedAt), -1)
	})
	q.waiting = slices.Insert(q.waiting, index, call)
	if q.senderCount < maxSenderCount {
		q.senderCount++
		go q.runSender()
	}
}

// takeBatch removes the calls to send next. If there are none, the calling sender must end.
func (q *callQueue) takeBatch() (batch []*queuedCall) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	counts := map[string]int{}
	for index, call := range slices.Backward(q.waiting) {
		if call.ctx.Err() != nil {
			q.waiting[index] = nil
		} else if counts[call.Path] < maxCallsPerPath {
			counts[call.Path]++
			batch, q.waiting[index] = append(batch, call), nil
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(call *queuedCall) bool { return call == nil })
	if len(batch) == 0 {
		q.senderCount--
	}
	slices.Reverse(batch) // of two opens of one stream, the later gets the higher epoch
	return batch
}

func (q *callQueue) runSender() {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		answered := q.answered.getChannel()
		calls := make([]protocol.Call, len(batch))
		for index, call := range batch {
			calls[index] = call.Call
		}
		outcomes, err := q.sendBatch(calls)
		for index, call := range batch {
			if err != nil {
				call.done <- callOutcome{err: err}
			} else {
				call.done <- outcomes[index]
			}
		}
		if !IsFinal(err) {
			select {
			case <-answered:
			case <-time.After(roundTimeout): // the agent may have stopped
			}
		}
	}
}
