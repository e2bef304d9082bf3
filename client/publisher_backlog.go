package client

import (
	"context"
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
)

// Backlog has unacknowledged segments of one epoch, and the credentials to store them. It can be encoded with encoding/gob.
type Backlog = publishing.Backlog

// ListBacklogs returns the complete segments that no hall is known to have, of each epoch in which one is at least minAge old.
func (p *Publisher) ListBacklogs(minAge time.Duration) []Backlog {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.machine.ListBacklogs(time.Since(p.startedAt) - minAge)
}

// NewBackfill returns a publisher of backlog's epoch that never goes on air, and so supersedes no later one. Its Suspend
// stores the backlog. backlog replaces the Stream, Token, Format and Renditions of options.
func NewBackfill(options PublisherOptions, backlog Backlog) (*Publisher, error) {
	request := &backlog.Request
	options.Stream, options.Token, options.Format, options.Renditions = request.Stream, request.Token, request.Broadcast.Format, request.Broadcast.Renditions
	if err := options.applyDefaults(); err != nil {
		return nil, err
	} else if len(backlog.Relays) == 0 {
		return nil, errors.New("the backlog names no relay")
	}
	p, config := newPublisher(context.Background(), options)
	p.machine = publishing.NewBackfill(config, backlog, publisherDriver{p}, publisherObserver{p})
	return p, nil
}
