package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/config"
)

const (
	// SignatureHeader carries the result of ComputeSignature.
	SignatureHeader = "Vokalo-Signature"

	formatVersion = 1
	// maxQueuedEvents per receiver holds the starts and ends of the largest sale.
	maxQueuedEvents  = 100_000
	maxBatchSize     = 500
	maxResponseBytes = 64 << 10
	attemptTimeout   = 10 * time.Second
	// With these, a batch is retried for about 10 minutes.
	maxAttemptCount = 16
	firstRetryDelay = time.Second
	maxRetryDelay   = time.Minute
)

// Batch is the body of a request.
type Batch struct {
	Version int     `json:"version"`
	Events  []Event `json:"events"`
}

// ComputeSignature returns "t=SECONDS,v1=HEX", where HEX is the HMAC-SHA256 of "SECONDS." followed by body.
func ComputeSignature(secret string, now time.Time, body []byte) string {
	mac := hmac.New(sha256.New, []byte(secret))
	fmt.Fprintf(mac, "%d.%s", now.Unix(), body)
	return fmt.Sprintf("t=%d,v1=%x", now.Unix(), mac.Sum(nil))
}

// Sender delivers events to each receiver in order. A slow receiver delays neither the caller nor another receiver.
type Sender struct{ receivers []*receiver }

type receiver struct {
	config.Webhook
	client *http.Client
	logger *slog.Logger
	wake   chan struct{}

	deliveredCount, droppedCount prometheus.Counter

	mutex sync.Mutex
	queue []Event
}

// NewSender returns a sender for webhooks. registerer may be nil.
func NewSender(webhooks []config.Webhook, logger *slog.Logger, registerer prometheus.Registerer) *Sender {
	counts := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "vokalo_webhook_events_total", Help: "Events by index of the receiver and result.",
	}, []string{"receiver", "result"})
	// A redirect would send the signed body to an address that the operator did not name.
	client := &http.Client{Timeout: attemptTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	sender := new(Sender)
	for index, webhook := range webhooks {
		label := strconv.Itoa(index)
		sender.receivers = append(sender.receivers, &receiver{
			Webhook: webhook, client: client, logger: logger.With("receiver", index, "host", webhook.GetOrigin()), wake: make(chan struct{}, 1),
			deliveredCount: counts.WithLabelValues(label, "delivered"), droppedCount: counts.WithLabelValues(label, "dropped"),
		})
	}
	return sender
}

// Enqueue never blocks. A receiver whose queue is full loses the new events.
func (s *Sender) Enqueue(events []Event) {
	if len(events) == 0 {
		return
	}
	for _, r := range s.receivers {
		r.mutex.Lock()
		acceptedCount := min(len(events), maxQueuedEvents-len(r.queue))
		r.queue = append(r.queue, events[:acceptedCount]...)
		r.mutex.Unlock()
		r.droppedCount.Add(float64(len(events) - acceptedCount))
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
}

// Run delivers until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, r := range s.receivers {
		group.Go(func() { r.deliverQueue(ctx) })
	}
}

func (r *receiver) deliverQueue(ctx context.Context) {
	for ctx.Err() == nil {
		if events := r.takeBatch(); len(events) == 0 {
			select {
			case <-r.wake:
			case <-ctx.Done():
			}
		} else if err := r.deliverBatch(ctx, events); err != nil {
			r.droppedCount.Add(float64(len(events)))
			r.logger.Error("webhook events dropped", "count", len(events), "error", err)
		} else {
			r.deliveredCount.Add(float64(len(events)))
		}
	}
}

func (r *receiver) takeBatch() (events []Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := min(len(r.queue), maxBatchSize)
	events, r.queue = r.queue[:count], r.queue[count:]
	return events
}

func (r *receiver) deliverBatch(ctx context.Context, events []Event) error {
	body, err := json.Marshal(Batch{Version: formatVersion, Events: events})
	if err != nil {
		return err
	}
	for attempt, delay := 1, firstRetryDelay; ; attempt, delay = attempt+1, min(2*delay, maxRetryDelay) {
		err := r.postBody(ctx, body)
		if err == nil || attempt == maxAttemptCount {
			return err
		}
		if attempt == 1 {
			r.logger.Warn("webhook failed; retrying", "error", err)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// postBody returns errors without the URL, which may be a credential.
func (r *receiver) postBody(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.URL, bytes.NewReader(body))
	if err != nil {
		return errors.New("the url is malformed")
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(SignatureHeader, ComputeSignature(r.Secret, time.Now(), body))
	response, err := r.client.Do(request)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return urlError.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, maxResponseBytes) // only so that the connection can be reused
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("status is %d, expected 2xx", response.StatusCode)
	}
	return nil
}
