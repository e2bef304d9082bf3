package webhook

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// listQueue is a Queue whose event N has epoch N, and is there from N times interval on.
type listQueue struct {
	stream      string
	count, next int
	interval    time.Duration
	startedAt   time.Time
	onDelivery  func(state.EventDelivery) // may be nil
}

func (q *listQueue) ListEvents(_ string, limit int) (events []state.Event, first, lostCount uint64) {
	for number := q.next; number < min(q.count, q.next+limit); number++ {
		if time.Since(q.startedAt) >= time.Duration(number)*q.interval {
			events = append(events, state.Event{Type: state.EventStarted, Stream: q.stream, Epoch: uint32(number)})
		}
	}
	return events, uint64(q.next), 0
}

func (q *listQueue) RecordDelivery(_ context.Context, delivery state.EventDelivery) error {
	q.next = int(delivery.Next)
	if q.onDelivery != nil {
		q.onDelivery(delivery)
	}
	return nil
}

type responder func(*http.Request) *http.Response

func (f responder) RoundTrip(request *http.Request) (*http.Response, error) { return f(request), nil }

// runSender returns the epochs that respond has accepted within duration. respond gets a body's epochs and size.
func runSender(
	t *testing.T, queue listQueue, duration time.Duration, respond func([]int, int, *http.Response),
) (accepted []int) {
	testutil.RunInBubble(t, func(t *testing.T) {
		sender := NewSender([]config.Webhook{{URL: "http://hook.test"}}, slog.New(slog.DiscardHandler), nil)
		sender.receivers[0].client.Transport = responder(func(request *http.Request) *http.Response {
			body, _ := io.ReadAll(request.Body)
			var batch Batch
			if err := json.Unmarshal(body, &batch); err != nil {
				t.Error(err)
			}
			var epochs []int
			for _, event := range batch.Events {
				epochs = append(epochs, int(event.Epoch))
			}
			response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}
			if respond(epochs, len(body), response); response.StatusCode == http.StatusOK {
				accepted = append(accepted, epochs...)
			}
			return response
		})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		queue.startedAt = time.Now()
		sender.Run(ctx, &queue)
	})
	return accepted
}

func TestRefusedEventHoldsUpNoOther(t *testing.T) {
	for _, interval := range []time.Duration{0, 20 * time.Second} {
		queue := listQueue{count: 5, interval: interval}
		accepted := runSender(t, queue, 4*interval+3*time.Second, func(epochs []int, _ int, response *http.Response) {
			if slices.Contains(epochs, 1) || slices.Contains(epochs, 3) {
				response.StatusCode = http.StatusUnprocessableEntity
			}
		})
		if expected := []int{0, 2, 4}; !slices.Equal(accepted, expected) {
			t.Errorf("at intervals of %v, %v were accepted, expected %v", interval, accepted, expected)
		}
	}
}

func TestReceiverThatRefusesEverythingForAWhileLosesNothing(t *testing.T) {
	for refusalCount := range 60 {
		accepted := runSender(t, listQueue{count: 30, interval: time.Second / 10}, 2*time.Minute, func(_ []int, _ int, response *http.Response) {
			if refusalCount--; refusalCount >= 0 {
				response.StatusCode = http.StatusNotFound
			}
		})
		if slices.Sort(accepted); len(slices.Compact(accepted)) != 30 {
			t.Fatalf("only %v were accepted", accepted)
		}
	}
}

// A load balancer has two backends, of which one refuses every request for 5 minutes.
func TestIntermittentRefusalsLoseNothing(t *testing.T) {
	for seed := range uint64(20) {
		random, repairedAt := rand.New(rand.NewPCG(seed, 0)), time.Time{}
		queue := listQueue{count: 100, interval: time.Duration(seed) * time.Second / 10}
		accepted := runSender(t, queue, 7*time.Minute, func(_ []int, _ int, response *http.Response) {
			isFirst := repairedAt.IsZero()
			if isFirst {
				repairedAt = time.Now().Add(5 * time.Minute)
			}
			if isFirst || random.IntN(2) == 0 && time.Now().Before(repairedAt) {
				response.StatusCode = http.StatusNotFound
			}
		})
		if slices.Sort(accepted); len(accepted) != queue.count || len(slices.Compact(accepted)) != queue.count {
			t.Errorf("with seed %d, %v were accepted, expected each of %d once", seed, accepted, queue.count)
		}
	}
}

func TestRefusedEventStaysQueuedUntilItIsGivenUp(t *testing.T) {
	for duration, expected := range map[time.Duration]uint64{9 * time.Minute: 1, 13 * time.Minute: 3} {
		var next uint64
		queue := listQueue{count: 3, onDelivery: func(delivery state.EventDelivery) { next = delivery.Next }}
		accepted := runSender(t, queue, duration, func(epochs []int, _ int, response *http.Response) {
			if slices.Contains(epochs, 1) {
				response.StatusCode = http.StatusBadRequest
			}
		})
		if next != expected || !slices.Equal(accepted, []int{0, 2}) {
			t.Errorf("after %v the cursor is %d, expected %d; %v were accepted", duration, next, expected, accepted)
		}
	}
}

func TestBodyFitsCommonServers(t *testing.T) {
	queue := listQueue{stream: strings.Repeat("s", 128), count: 1000}
	accepted := runSender(t, queue, time.Minute, func(_ []int, size int, _ *http.Response) {
		if size > 100_000 {
			t.Errorf("a body has %d bytes", size)
		}
	})
	if len(accepted) != queue.count || !slices.IsSorted(accepted) {
		t.Errorf("%d events were accepted, expected %d in order", len(accepted), queue.count)
	}
}

func TestRetryAfterIsObeyed(t *testing.T) {
	var times []time.Time
	runSender(t, listQueue{count: 2}, time.Hour, func(_ []int, _ int, response *http.Response) {
		if times = append(times, time.Now()); len(times) < 3 {
			response.StatusCode = http.StatusTooManyRequests
			date := time.Now().Add(200 * time.Second).UTC().Format(http.TimeFormat)
			response.Header.Set("Retry-After", []string{"120", date}[len(times)-1])
		}
	})
	if len(times) != 3 || times[1].Sub(times[0]) != 120*time.Second || times[2].Sub(times[1]) < 199*time.Second {
		t.Errorf("the attempts were at %v, expected intervals of 120 and 200 s", times)
	}
}
