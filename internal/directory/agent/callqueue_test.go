package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// startCallQueue returns a queue whose heartbeats are answered until the test ends. Call it in a synctest bubble.
func startCallQueue(t *testing.T, sendBatch func([]protocol.Call) ([]callOutcome, error)) *callQueue {
	queue := &callQueue{sendBatch: sendBatch, answered: new(signal)}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(heartbeatInterval) {
			queue.answered.notifyAll()
		}
	}()
	t.Cleanup(func() { time.Sleep(time.Minute) }) // until every goroutine has ended
	return queue
}

// echoCalls answers each of calls with its body.
func echoCalls(calls []protocol.Call) (outcomes []callOutcome) {
	for _, call := range calls {
		outcomes = append(outcomes, callOutcome{body: call.Body})
	}
	return outcomes
}

// runSellers makes sellerCount sellers retry as a publisher does, and returns how many were answered within duration.
func runSellers(t *testing.T, queue *callQueue, sellerCount int, duration time.Duration) int {
	const timeout, retryDelay = 1500 * time.Millisecond, time.Second
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var sellers sync.WaitGroup
	var answeredCount atomic.Int64
	for index := range sellerCount {
		sellers.Go(func() {
			arrival := (timeout + retryDelay) * time.Duration(index) / time.Duration(sellerCount)
			for delay := arrival; ctx.Err() == nil; delay = retryDelay {
				time.Sleep(delay)
				attempt, cancel := context.WithTimeout(ctx, timeout)
				var reply int
				err := queue.callLeader(attempt, protocol.PathOpen, index, &reply)
				if cancel(); err == nil {
					if answeredCount.Add(1); reply != index {
						t.Errorf("seller %d got the reply for seller %d", index, reply)
					}
					return
				}
			}
		})
	}
	sellers.Wait()
	return int(answeredCount.Load())
}

// The leader has one processor, and spends as much on a request as on two calls. It finishes what callers have
// given up.
func TestBacklogOfSellersIsServedAtTheLeadersRate(t *testing.T) {
	const duration = 20 * time.Second
	for _, callCost := range []time.Duration{time.Millisecond, 4 * time.Millisecond} {
		testutil.RunInBubble(t, func(t *testing.T) {
			processor := make(chan struct{}, 1)
			queue := startCallQueue(t, func(calls []protocol.Call) ([]callOutcome, error) {
				processor <- struct{}{}
				defer func() { <-processor }()
				time.Sleep(callCost * time.Duration(len(calls)+2))
				return echoCalls(calls), nil
			})
			sellerCount := 6000
			expected := min(sellerCount, int(duration/callCost)*8/10)
			if count := runSellers(t, queue, sellerCount, duration); count < expected {
				t.Errorf("at %v a call, %d sellers were answered, expected at least %d", callCost, count, expected)
			}
		})
	}
}

func TestRefusedRequestsDoNotGrowWithTheBacklog(t *testing.T) {
	const outage = 10 * time.Second
	testutil.RunInBubble(t, func(t *testing.T) {
		var refusalCount atomic.Int64
		recoveryAt := time.Now().Add(outage)
		queue := startCallQueue(t, func(calls []protocol.Call) ([]callOutcome, error) {
			if time.Now().Before(recoveryAt) {
				refusalCount.Add(1)
				return nil, errors.New("the leader is busy")
			}
			return echoCalls(calls), nil
		})
		if count := runSellers(t, queue, 2000, outage+2*time.Second); count != 2000 {
			t.Errorf("2 s after the outage %d of 2000 sellers were answered", count)
		}
		if limit := int64(maxSenderCount * (outage/heartbeatInterval + 1)); refusalCount.Load() > limit {
			t.Errorf("the leader refused %d requests, expected at most %d", refusalCount.Load(), limit)
		}
	})
}

func TestFloodOfTokenChecksDisplacesNoOpen(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		queue := startCallQueue(t, func(calls []protocol.Call) ([]callOutcome, error) {
			if time.Sleep(100 * time.Millisecond); len(calls) > protocol.MaxBatchSize {
				t.Errorf("a batch has %d calls", len(calls))
			}
			return echoCalls(calls), nil
		})
		go func() {
			for range 3000 {
				go queue.callLeader(t.Context(), protocol.PathCheckToken, 0, new(int))
				time.Sleep(100 * time.Microsecond)
			}
		}()
		time.Sleep(10 * time.Millisecond)
		start := time.Now()
		err := queue.callLeader(t.Context(), protocol.PathOpen, 0, new(int))
		if err != nil || time.Since(start) > 200*time.Millisecond {
			t.Errorf("the open ended after %v with error %v", time.Since(start), err)
		}
	})
}

func TestOnlyTheUnavailableCallOfABatchIsRepeated(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		var mutex sync.Mutex
		var sent []string
		queue := startCallQueue(t, func(calls []protocol.Call) ([]callOutcome, error) {
			time.Sleep(time.Millisecond)
			mutex.Lock()
			defer mutex.Unlock()
			outcomes := echoCalls(calls)
			for index, call := range calls {
				var status int
				_ = json.Unmarshal(call.Body, &status)
				if status != http.StatusOK && !slices.Contains(sent, fmt.Sprint(status)) {
					outcomes[index].err = convertFailure(status, "", "the leader")
				}
				sent = append(sent, fmt.Sprint(status))
			}
			return outcomes, nil
		})
		var callers sync.WaitGroup
		for _, status := range []int{http.StatusOK, http.StatusGone, http.StatusServiceUnavailable} {
			callers.Go(func() {
				err := queue.callLeader(t.Context(), protocol.PathOpen, status, new(int))
				if (err != nil) != (status == http.StatusGone) {
					t.Errorf("a call whose first result is %d ended with error %v", status, err)
				}
			})
		}
		callers.Wait()
		if slices.Sort(sent); !slices.Equal(sent, []string{"200", "410", "503", "503"}) {
			t.Errorf("the leader received %v", sent)
		}
	})
}
