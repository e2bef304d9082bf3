package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// delivery is one leader's progress through one receiver's queue. The replicated cursor never passes an event that is
// still retried, so the next leader sends that event, and repeats the later ones.
type delivery struct {
	*receiver
	queue Queue
	// finished holds the numbers of the events, from the cursor on, that were accepted or given up.
	finished map[uint64]bool
	// deferred holds, in order, the events that the receiver refused before it accepted a later one.
	deferred []deferredEvent
}

// queuedEvent is an Event with its number in the Queue.
type queuedEvent struct {
	Event
	number uint64
}

func (d *delivery) run(ctx context.Context) {
	for {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return
		}
		d.retryDeferred(ctx)
		d.advanceCursor(ctx)
		d.deliverBatch(ctx)
		d.advanceCursor(ctx)
	}
}

// readBatch returns as many events as fit maxBatchSize and maxBodySize. It skips the finished and deferred ones.
func (d *delivery) readBatch() (events []queuedEvent) {
	queued, first, _ := d.queue.ListEvents(d.key, len(d.finished)+len(d.deferred)+maxBatchSize)
	size := 0
	for index, event := range queued {
		number := first + uint64(index)
		isBeforeDeferred := len(d.deferred) > 0 && number <= d.deferred[len(d.deferred)-1].number
		if isBeforeDeferred || d.finished[number] {
			continue
		}
		id := fmt.Sprintf("%s/%d/%s/%d", event.Stream, event.Show, event.Type, *cmp.Or(event.OriginalNumber, &number))
		event.OriginalNumber = nil
		added := queuedEvent{Event{ID: id, Event: event}, number}
		encoded, _ := json.Marshal(added.Event) // postEvents reports an error
		if size += len(encoded) + len(","); size > maxBodySize || len(events) == maxBatchSize {
			break
		}
		events = append(events, added)
	}
	return events
}

// finishEvents counts events as delivered if failure is nil, and else as dropped.
func (d *delivery) finishEvents(events []queuedEvent, failure error) {
	for _, event := range events {
		d.finished[event.number] = true
	}
	if failure == nil {
		d.deliveredCount.Add(float64(len(events)))
	} else {
		d.reportDropped(uint64(len(events)), failure.Error())
	}
}

func (d *delivery) reportDropped(count uint64, cause string) {
	d.droppedCount.Add(float64(count))
	d.logger.Error("webhook events dropped", "count", count, "error", cause)
}

// advanceCursor moves the cursor past the leading finished events, and those that a full queue has discarded.
func (d *delivery) advanceCursor(ctx context.Context) {
	_, first, lostCount := d.queue.ListEvents(d.key, 0)
	next := first
	for d.finished[next] {
		next++
	}
	if next == first && lostCount == 0 || ctx.Err() != nil {
		return
	}
	if err := d.queue.RecordDelivery(ctx, state.EventDelivery{Receiver: d.key, Next: next}); err != nil {
		if ctx.Err() == nil {
			d.logger.Warn("a webhook delivery was not committed, and may be repeated", "error", err)
		}
		return
	}
	for len(d.deferred) > 0 && d.deferred[0].number < first {
		d.deferred = d.deferred[1:]
	}
	maps.DeleteFunc(d.finished, func(number uint64, _ bool) bool {
		if number < first && lostCount > 0 {
			lostCount-- // finishEvents has counted it
		}
		return number < next
	})
	if lostCount > 0 {
		d.reportDropped(lostCount, "the queue was full")
	}
}
