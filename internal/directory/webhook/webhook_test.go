package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// memoryQueue is a Queue without replication.
type memoryQueue struct {
	sync.Mutex
	*state.State
}

func (q *memoryQueue) ListEvents(receiver string, limit int) ([]state.Event, uint64, uint64) {
	q.Lock()
	defer q.Unlock()
	return q.State.ListEvents(receiver, limit)
}

func (q *memoryQueue) RecordDelivery(_ context.Context, delivery state.EventDelivery) error {
	q.Lock()
	defer q.Unlock()
	return q.Apply(state.Command{RecordDelivery: &delivery}).Err
}

func TestSignatureMatchesOpenSSL(t *testing.T) {
	// printf '1800000000.{}' | openssl dgst -sha256 -hmac secret
	const expected = "t=1800000000,v1=bb7079132825ac793cea8c013c1dd24d926b9b02132245b10588d9e5c0df70d7"
	if actual := ComputeSignature("secret", time.Unix(1_800_000_000, 0), []byte("{}")); actual != expected {
		t.Errorf("signature is %s", actual)
	}
}

type transportFunc func(*http.Request) int

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: f(request), Body: http.NoBody}, nil
}

func TestSenderRetriesInOrderWithinBounds(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		sender := NewSender([]config.Webhook{{URL: "http://recovers.test", Secret: "secret"}, {URL: "http://down.test"}}, slog.New(slog.DiscardHandler), nil)
		var received []Event
		attemptCount, failedCount := 0, 0
		sender.receivers[0].client.Transport = transportFunc(func(request *http.Request) int {
			if request.URL.Host == "down.test" {
				failedCount++
				return http.StatusBadGateway
			}
			if attemptCount++; attemptCount < 4 {
				return http.StatusInternalServerError
			}
			body, _ := io.ReadAll(request.Body)
			var batch Batch
			if json.Unmarshal(body, &batch) != nil || request.Header.Get(SignatureHeader) != ComputeSignature("secret", time.Now(), body) {
				t.Error("the body or its signature is wrong")
			}
			received = append(received, batch.Events...)
			return http.StatusNoContent
		})
		const overflowCount = 10
		queue, update := &memoryQueue{State: state.New()}, state.ShowUpdate{Receivers: sender.ListKeys()}
		queue.Apply(state.Command{Open: &state.Open{Stream: "shop"}})
		for index := range uint32(state.MaxQueuedEvents + overflowCount) {
			eventType := []string{state.EventRecovered, state.EventUnhealthy}[index%2]
			update.Changes = append(update.Changes, state.ShowChange{Event: state.Event{Type: eventType, Stream: "shop", Show: 1, Epoch: index}})
		}
		update.Changes[0].Type = state.EventStarted
		queue.Apply(state.Command{UpdateShows: &update})
		// The first term ends before any attempt has succeeded.
		for _, termDuration := range []time.Duration{2 * time.Second, 36 * time.Hour} {
			ctx, cancel := context.WithTimeout(t.Context(), termDuration)
			failedCount = 0
			sender.Run(ctx, queue)
			cancel()
		}
		if len(received) != state.MaxQueuedEvents || len(queue.Events) > 0 {
			t.Fatalf("%d events arrived, and %d are still queued", len(received), len(queue.Events))
		}
		for index, event := range received {
			if number := index + overflowCount; event.Event != update.Changes[number].Event || event.ID != fmt.Sprintf("shop/1/%s/%d", event.Type, number) {
				t.Fatalf("event %d is %+v", index, event)
			}
		}
		if expected := maxAttemptCount * state.MaxQueuedEvents / maxBatchSize; failedCount != expected {
			t.Errorf("the failing receiver got %d attempts, expected %d", failedCount, expected)
		}
	})
}

func TestEntriesWithOneURLHaveTheirOwnCursors(t *testing.T) {
	webhooks := []config.Webhook{{URL: "http://hook.test", Secret: "first"}, {URL: "http://hook.test", Secret: "second"}}
	logger := slog.New(slog.DiscardHandler)
	keys, aloneKey := NewSender(webhooks, logger, nil).ListKeys(), NewSender(webhooks[:1], logger, nil).ListKeys()[0]
	if keys[0] == keys[1] || keys[0] != aloneKey {
		t.Errorf("keys are %q, expected %q and another", keys, aloneKey)
	}
}
