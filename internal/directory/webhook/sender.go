// Package webhook tells HTTP receivers when shows start, end and lose their input. See docs/guides/webhooks.md.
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
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

const (
	// SignatureHeader carries the result of ComputeSignature.
	SignatureHeader = "Vokalo-Signature"

	formatVersion    = 1
	pollInterval     = 200 * time.Millisecond
	maxBatchSize     = 500
	maxResponseBytes = 64 << 10
	attemptTimeout   = 10 * time.Second
	// maxBodySize, in bytes of events, is below the 100 kB that common servers accept by default.
	maxBodySize = 90_000
)

// Event is one change of one show.
type Event struct {
	// ID is the same in every attempt to deliver the event, by any leader.
	ID string `json:"id"`
	state.Event
}

// Queue is the replicated queue of events; see state.State.ListEvents and state.EventDelivery.
type Queue interface {
	ListEvents(receiver string, limit int) (events []state.Event, first, lostCount uint64)
	RecordDelivery(ctx context.Context, delivery state.EventDelivery) error
}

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

// Sender delivers events to each receiver at least once, and in order unless it refuses some.
// A slow receiver delays no other.
type Sender struct{ receivers []*receiver }

type receiver struct {
	config.Webhook
	client *http.Client
	logger *slog.Logger
	key    string // names it in the replicated state, which must not hold the URL

	deliveredCount, droppedCount prometheus.Counter
}

// NewSender returns a sender for webhooks. registerer may be nil.
func NewSender(webhooks []config.Webhook, logger *slog.Logger, registerer prometheus.Registerer) *Sender {
	counts := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "vokalo_webhook_events_total", Help: "Events by index of the receiver and result.",
	}, []string{"receiver", "result"})
	// A redirect would send the signed body to an address that the operator did not name.
	client := &http.Client{Timeout: attemptTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	sender, countByURL := new(Sender), map[string]int{}
	for index, webhook := range webhooks {
		label, key := strconv.Itoa(index), fmt.Sprintf("%.8x", sha256.Sum256([]byte(webhook.URL)))
		if countByURL[webhook.URL]++; countByURL[webhook.URL] > 1 { // each entry needs its own cursor
			key += "-" + strconv.Itoa(countByURL[webhook.URL])
		}
		sender.receivers = append(sender.receivers, &receiver{
			Webhook: webhook, client: client, logger: logger.With("receiver", index, "host", webhook.GetOrigin()),
			key:            key,
			deliveredCount: counts.WithLabelValues(label, "delivered"), droppedCount: counts.WithLabelValues(label, "dropped"),
		})
	}
	return sender
}

// ListKeys returns state.ShowUpdate.Receivers.
func (s *Sender) ListKeys() (keys []string) {
	for _, r := range s.receivers {
		keys = append(keys, r.key)
	}
	return keys
}

// Run delivers the events of queue until ctx ends.
func (s *Sender) Run(ctx context.Context, queue Queue) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, r := range s.receivers {
		progress := &delivery{receiver: r, queue: queue, finished: map[uint64]bool{}}
		group.Go(func() { progress.run(ctx) })
	}
}

// postEvents returns errors without the URL, which may be a credential.
func (r *receiver) postEvents(ctx context.Context, events []queuedEvent) error {
	batch := Batch{Version: formatVersion}
	for _, event := range events {
		batch.Events = append(batch.Events, event.Event)
	}
	body, err := json.Marshal(batch)
	if err != nil {
		return err
	}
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
		return newStatusError(response)
	}
	return nil
}
