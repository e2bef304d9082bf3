package webhook

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	// A batch is dropped once it has failed maxAttemptCount times and for minRetryTime.
	maxAttemptCount = 16
	minRetryTime    = 10 * time.Minute
	firstRetryDelay = time.Second
	maxRetryDelay   = time.Minute
	// maxRequestedDelay bounds a Retry-After.
	maxRequestedDelay = 10 * time.Minute
	// A receiver that refuses maxRefusalCount events, and accepts none, refuses whatever it is sent.
	maxRefusalCount = 16
)

// statusError is an answer other than 2xx.
type statusError struct {
	statusCode int
	retryAfter time.Duration // 0 unless the answer has one
}

func (e statusError) Error() string { return fmt.Sprintf("status is %d, expected 2xx", e.statusCode) }

func newStatusError(response *http.Response) statusError {
	err, text := statusError{statusCode: response.StatusCode}, response.Header.Get("Retry-After")
	if seconds, parseErr := strconv.ParseUint(text, 10, 32); parseErr == nil {
		err.retryAfter = time.Duration(seconds) * time.Second
	} else if date, parseErr := http.ParseTime(text); parseErr == nil {
		err.retryAfter = time.Until(date)
	}
	return err
}

// isRefusal reports whether err may be due to what the request contained.
func isRefusal(err error) bool {
	status, _ := errors.AsType[statusError](err)
	isTemporary := slices.Contains([]int{http.StatusRequestTimeout, http.StatusTooManyRequests}, status.statusCode)
	return status.statusCode/100 == 4 && !isTemporary && status.retryAfter <= 0
}

// deliverEvents sends the first events of queue, and returns those that it is done with, of which droppedCount are lost.
// It returns none if ctx ends first.
func (r *receiver) deliverEvents(ctx context.Context, queue Queue) (done batch, droppedCount int, err error) {
	startedAt := time.Now()
	for attempt, delay := 1, firstRetryDelay; ; attempt, delay = attempt+1, min(2*delay, maxRetryDelay) {
		current := r.readBatch(queue)
		if len(current.events) == 0 {
			return current, 0, nil
		}
		if err = r.postEvents(ctx, current.events); err == nil {
			return current, 0, nil
		} else if isRefusal(err) && len(current.events) > 1 {
			if doneCount, refusedCount := r.postSingly(ctx, current.events); doneCount > 0 {
				current.events = current.events[:doneCount]
				return current, refusedCount, err
			}
		}
		if attempt == 1 {
			r.logger.Warn("webhook failed; retrying", "error", err)
		} else if attempt >= maxAttemptCount && time.Since(startedAt) >= minRetryTime && ctx.Err() == nil {
			return current, len(current.events), err
		}
		if r.waitForRetry(ctx, queue, current, delay, err); ctx.Err() != nil {
			return batch{}, 0, ctx.Err()
		}
	}
}

// postSingly sends each of a refused batch's events alone, and returns how many leading ones it is done with. It gives
// up only an event that is refused both before and after the receiver has accepted a later one.
func (r *receiver) postSingly(ctx context.Context, events []Event) (doneCount, refusedCount int) {
	for index := 0; index < len(events) && index-doneCount < maxRefusalCount; index++ {
		if err := r.postEvents(ctx, events[index:index+1]); isRefusal(err) {
			continue
		} else if err != nil {
			break
		}
		for ; doneCount < index; doneCount++ {
			if err := r.postEvents(ctx, events[doneCount:doneCount+1]); isRefusal(err) {
				refusedCount++
			} else if err != nil {
				return doneCount, refusedCount
			}
		}
		doneCount++
	}
	return doneCount, refusedCount
}

// waitForRetry waits for delay, or for as long as failure asks. After a refusal of a few events, it waits only until
// there is another, which the receiver may accept.
func (r *receiver) waitForRetry(ctx context.Context, queue Queue, failed batch, delay time.Duration, failure error) {
	status, _ := errors.AsType[statusError](failure)
	ctx, cancel := context.WithTimeout(ctx, max(delay, min(status.retryAfter, maxRequestedDelay)))
	defer cancel()
	if !isRefusal(failure) || len(failed.events) >= maxRefusalCount {
		<-ctx.Done()
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(firstRetryDelay):
			if queued, _, _ := queue.ListEvents(r.key, maxRefusalCount); len(queued) > len(failed.events) {
				return
			}
		}
	}
}
