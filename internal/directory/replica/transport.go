package replica

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"
)

const (
	peerQueueLength = 1024
	batchBytes      = 1 << 20
	maxBodyBytes    = 1 << 30 // bounds a snapshot
	// A request may take sendTimeout plus the time that its body needs at minimumSendRate bytes per second.
	sendTimeout     = time.Second
	minimumSendRate = 250_000
)

// Transport carries envelopes as batched HTTP POST bodies, with one bounded queue and one request in flight per peer.
type Transport struct {
	client *http.Client
	urls   []string
	queues []chan Envelope
	logger *slog.Logger
}

// NewTransport returns a transport that posts to urls[ID-1]. client must authenticate the peers.
func NewTransport(client *http.Client, urls []string, logger *slog.Logger) *Transport {
	transport := &Transport{client: client, urls: urls, logger: logger}
	for range urls {
		transport.queues = append(transport.queues, make(chan Envelope, peerQueueLength))
	}
	return transport
}

// Send queues envelope, or drops it if the peer's queue is full.
func (t *Transport) Send(envelope Envelope) {
	select {
	case t.queues[envelope.To-1] <- envelope:
	default:
	}
}

// Run sends until ctx ends.
func (t *Transport) Run(ctx context.Context) {
	var senders sync.WaitGroup
	for index, queue := range t.queues {
		senders.Go(func() { t.runSender(ctx, t.urls[index], queue) })
	}
	senders.Wait()
}

func (t *Transport) runSender(ctx context.Context, url string, queue chan Envelope) {
	for reachable := true; ; {
		var body []byte
		var err error
		select {
		case <-ctx.Done():
			return
		case envelope := <-queue:
			body, err = AppendEnvelope(nil, envelope)
		}
		for err == nil && len(queue) > 0 && len(body) < batchBytes {
			body, err = AppendEnvelope(body, <-queue)
		}
		if err == nil {
			err = t.postBatch(ctx, url, body)
		}
		if reachable != (err == nil) && ctx.Err() == nil {
			reachable = err == nil
			t.logger.Info("peer reachability changed", "url", url, "reachable", reachable, "error", err)
		}
	}
}

func (t *Transport) postBatch(ctx context.Context, url string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout+time.Duration(len(body))*time.Second/minimumSendRate)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := t.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("peer answered %s", response.Status)
	}
	return nil
}

// ServeHTTP receives the requests of a peer's Transport. The caller must have authenticated the peer.
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var envelopes []Envelope
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
	if err == nil {
		envelopes, err = ParseEnvelopes(body)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	for _, envelope := range envelopes {
		n.Receive(envelope)
	}
	writer.WriteHeader(http.StatusNoContent)
}
