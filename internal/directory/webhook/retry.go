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
	// A batch or a deferred event is dropped once it has failed maxAttemptCount times and for minRetryTime.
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

// backoff holds the failed attempts to send the same events.
type backoff struct {
	startedAt    time.Time
	failureCount int
	delay        time.Duration // before the next attempt
}

func (b *backoff) addFailure() {
	b.failureCount++
	b.delay = min(max(2*b.delay, firstRetryDelay), maxRetryDelay)
}

func (b *backoff) isExhausted() bool {
	return b.failureCount >= maxAttemptCount && time.Since(b.startedAt) >= minRetryTime
}

// deferredEvent is retried alone, so that it holds up no other.
type deferredEvent struct {
	queuedEvent
	backoff
	retryAt time.Time
}

// deliverBatch sends the next batch until some of its events are finished, or until ctx ends.
func (d *delivery) deliverBatch(ctx context.Context) {
	attempts := backoff{startedAt: time.Now()}
	for ctx.Err() == nil {
		events := d.readBatch()
		if len(events) == 0 {
			return
		}
		err := d.postEvents(ctx, events)
		if isRefusal(err) && len(events) > 1 && d.postSingly(ctx, events) {
			return
		}
		if attempts.addFailure(); err == nil || attempts.isExhausted() && ctx.Err() == nil {
			d.finishEvents(events, err)
			return
		}
		if attempts.failureCount == 1 {
			d.logger.Warn("webhook failed; retrying", "error", err)
		}
		d.waitForRetry(ctx, len(events), attempts.delay, err)
		if isRefusal(err) {
			d.retryDeferred(ctx)
			d.advanceCursor(ctx)
		}
	}
}

// postSingly sends each of a refused batch's events alone, and reports whether any was accepted. It defers those that
// are refused before an accepted one.
func (d *delivery) postSingly(ctx context.Context, events []queuedEvent) bool {
	firstRefused := 0
	for index := 0; index < len(events) && index-firstRefused < maxRefusalCount; index++ {
		if err := d.postEvents(ctx, events[index:index+1]); isRefusal(err) {
			continue
		} else if err != nil {
			break
		}
		for _, event := range events[firstRefused:index] {
			d.logger.Warn("webhook event refused; retrying it after later ones", "event", event.ID)
			d.deferred = append(d.deferred, deferredEvent{queuedEvent: event, backoff: backoff{startedAt: time.Now()}})
		}
		d.finishEvents(events[index:index+1], nil)
		firstRefused = index + 1
	}
	return firstRefused > 0
}

// retryDeferred sends the deferred events that are due. It stops at a failure that is no refusal.
func (d *delivery) retryDeferred(ctx context.Context) {
	for index := range d.deferred {
		event := &d.deferred[index]
		if time.Now().Before(event.retryAt) {
			continue
		}
		events := []queuedEvent{event.queuedEvent}
		err := d.postEvents(ctx, events)
		event.addFailure()
		event.retryAt = time.Now().Add(event.delay)
		if err == nil || event.isExhausted() && ctx.Err() == nil {
			d.finishEvents(events, err)
		} else if !isRefusal(err) {
			d.waitForRetry(ctx, 0, firstRetryDelay, err)
			break
		}
	}
	d.deferred = slices.DeleteFunc(d.deferred, func(event deferredEvent) bool { return d.finished[event.number] })
}

// waitForRetry waits for delay, or for as long as failure asks. After a refusal of a few events, it waits only until
// there is another, which the receiver may accept.
func (d *delivery) waitForRetry(ctx context.Context, failedCount int, delay time.Duration, failure error) {
	status, _ := errors.AsType[statusError](failure)
	ctx, cancel := context.WithTimeout(ctx, max(delay, min(status.retryAfter, maxRequestedDelay)))
	defer cancel()
	if !isRefusal(failure) || failedCount >= maxRefusalCount {
		<-ctx.Done()
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(firstRetryDelay):
			if len(d.readBatch()) > failedCount {
				return
			}
		}
	}
}
