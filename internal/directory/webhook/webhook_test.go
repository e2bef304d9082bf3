package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
)

func TestDetectorTransitions(t *testing.T) {
	detector, start := NewDetector(map[string]uint32{"old": 4}), time.Unix(1000, 0)
	for second, step := range []struct {
		open     []Broadcast
		expected []string
	}{
		{[]Broadcast{{"old", 4, false}}, nil},
		{[]Broadcast{{"old", 4, true}, {"new", 1, false}}, []string{"stream.unhealthy old 4", "stream.started new 1"}},
		{[]Broadcast{{"old", 4, true}}, nil},
		{[]Broadcast{{"old", 4, false}, {"new", 1, false}}, []string{"stream.recovered old 4"}},
		{[]Broadcast{{"old", 5, false}}, []string{"stream.ended old 4", "stream.started old 5"}},
		{nil, nil},
		{nil, []string{"stream.ended new 1"}},
		{nil, []string{"stream.ended old 5"}},
	} {
		var actual []string
		for _, event := range detector.DetectEvents(start.Add(time.Duration(second)*time.Second), step.open) {
			actual = append(actual, fmt.Sprint(event.Type, " ", event.Stream, " ", event.Epoch))
		}
		if !slices.Equal(actual, step.expected) {
			t.Errorf("second %d: events are %q, expected %q", second, actual, step.expected)
		}
	}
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
	synctest.Test(t, func(t *testing.T) {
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
		events := make([]Event, maxQueuedEvents+10)
		for index := range events {
			events[index].Epoch = uint32(index)
		}
		sender.Enqueue(events)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Hour)
		defer cancel()
		sender.Run(ctx)
		if !slices.Equal(received, events[:maxQueuedEvents]) || failedCount != maxAttemptCount*maxQueuedEvents/maxBatchSize {
			t.Errorf("%d events arrived, and the failing receiver got %d attempts", len(received), failedCount)
		}
	})
}
