package provider

import (
	"context"
	"sync"
	"time"
)

// batchDelay is how long a batch stays open. The launches of one order arrive within it, as their records commit.
const batchDelay = 250 * time.Millisecond

// batcher joins concurrent launches into batches, since a cloud limits calls more than instances.
type batcher struct {
	maxSize int
	// launchBatch returns the IDs that it started, and the error of the others.
	launchBatch func(ctx context.Context, ids []string) (started map[string]bool, err error)

	mutex sync.Mutex
	open  *batch // nil if no launch waits
}

type batch struct {
	ids        []string
	full, done chan struct{}
	// The result is valid once done is closed.
	started map[string]bool
	err     error
}

// launch returns when the batch that includes id has been launched. The batch runs in the context of its first launch.
func (b *batcher) launch(ctx context.Context, id string) error {
	joined, isFirst := b.joinBatch(id)
	if isFirst {
		select {
		case <-joined.full:
		case <-time.After(batchDelay):
		}
		b.closeBatch(joined)
		joined.started, joined.err = b.launchBatch(ctx, joined.ids)
		close(joined.done)
	}
	if <-joined.done; joined.started[id] {
		return nil
	}
	return joined.err
}

func (b *batcher) joinBatch(id string) (joined *batch, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isFirst = b.open == nil; isFirst {
		b.open = &batch{full: make(chan struct{}), done: make(chan struct{})}
	}
	joined = b.open
	if joined.ids = append(joined.ids, id); len(joined.ids) == b.maxSize {
		close(joined.full)
		b.open = nil
	}
	return joined, isFirst
}

func (b *batcher) closeBatch(closed *batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == closed {
		b.open = nil
	}
}
