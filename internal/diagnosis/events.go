// Package diagnosis keeps what explains one stream or one session to an operator, at a cost that is bounded in a surge.
package diagnosis

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// streamKey is the attribute that makes a log record an event of that stream.
	streamKey = "stream"

	// Each message may occur eventBurst times at once, and then once per eventInterval.
	eventBurst    = 200
	eventInterval = 50 * time.Millisecond

	maxQueuedEvents    = 1024
	maxEventsPerReport = 64
	maxDetailLength    = 300
)

// EventLog collects the log records about streams for a node's heartbeats. It is safe for concurrent use.
type EventLog struct {
	mutex   sync.Mutex
	budgets map[string]messageBudget // by message, of which the program has a fixed set
	queue   []topology.StreamEvent
}

type messageBudget struct {
	fullAt          time.Time
	suppressedCount int
}

// NewLogger returns a logger that writes to base. Its records of level Info or above that have the attribute "stream"
// also become events, whatever base's level, and are limited in rate. The next one that passes has the number suppressed.
func (l *EventLog) NewLogger(base *slog.Logger) *slog.Logger {
	return slog.New(&eventHandler{log: l, next: base.Handler()})
}

// TakeEvents removes and returns the oldest events, as many as suit one heartbeat.
func (l *EventLog) TakeEvents() []topology.StreamEvent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := min(len(l.queue), maxEventsPerReport)
	events := slices.Clone(l.queue[:count])
	l.queue = l.queue[count:]
	return events
}

func (l *EventLog) chargeBudget(message string, now time.Time) (isAllowed bool, suppressedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.budgets == nil {
		l.budgets = map[string]messageBudget{}
	}
	budget := l.budgets[message]
	if budget.fullAt.Sub(now) >= eventBurst*eventInterval {
		l.budgets[message] = messageBudget{budget.fullAt, budget.suppressedCount + 1}
		return false, 0
	}
	l.budgets[message] = messageBudget{fullAt: now.Add(max(budget.fullAt.Sub(now), 0) + eventInterval)}
	return true, budget.suppressedCount
}

func (l *EventLog) addEvent(event topology.StreamEvent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = append(l.queue[max(len(l.queue)+1-maxQueuedEvents, 0):], event)
}

type eventHandler struct {
	log        *EventLog
	next       slog.Handler
	attributes []slog.Attr
}

func (h *eventHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.next.Enabled(ctx, level)
}

func (h *eventHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &eventHandler{h.log, h.next.WithAttrs(attributes), slices.Concat(h.attributes, attributes)}
}

func (h *eventHandler) WithGroup(name string) slog.Handler {
	return &eventHandler{h.log, h.next.WithGroup(name), h.attributes}
}

func (h *eventHandler) Handle(ctx context.Context, record slog.Record) error {
	attributes := slices.AppendSeq(slices.Clip(h.attributes), record.Attrs)
	index := slices.IndexFunc(attributes, func(attribute slog.Attr) bool { return attribute.Key == streamKey })
	if index >= 0 && record.Level >= slog.LevelInfo {
		isAllowed, suppressedCount := h.log.chargeBudget(record.Message, record.Time)
		if !isAllowed {
			return nil
		} else if suppressedCount > 0 {
			record.AddAttrs(slog.Int("suppressed", suppressedCount))
		}
		h.log.addEvent(topology.StreamEvent{
			Stream: attributes[index].Value.String(), Time: record.Time.UTC().Truncate(time.Millisecond), Warning: record.Level >= slog.LevelWarn,
			Message: record.Message, Detail: formatDetail(attributes),
		})
	}
	if !h.next.Enabled(ctx, record.Level) {
		return nil
	}
	return h.next.Handle(ctx, record)
}

func formatDetail(attributes []slog.Attr) string {
	var pairs []string
	for _, attribute := range attributes {
		value := attribute.Value.Resolve()
		if value.Kind() == slog.KindDuration {
			value = slog.DurationValue(value.Duration().Round(10 * time.Millisecond))
		}
		if text := value.String(); attribute.Key == streamKey || value.Any() == nil {
			continue
		} else if strings.Contains(text, " ") {
			pairs = append(pairs, attribute.Key+`="`+strings.ReplaceAll(text, `"`, "'")+`"`)
		} else {
			pairs = append(pairs, attribute.Key+"="+text)
		}
	}
	detail := strings.Join(pairs, " ")
	return strings.Clone(strings.ToValidUTF8(detail[:min(len(detail), maxDetailLength)], ""))
}
