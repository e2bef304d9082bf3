package diagnosis

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// maxClosings bounds a SessionLog at about 5 MB. It covers 160 s at 200 closings a second.
	maxClosings = 32 << 10

	flushInterval = time.Second
	// Each flush writes at most maxLoggedClosings records, and maxSummaries events.
	maxLoggedClosings = 20
	maxSummaries      = 10
	// copyBatchSize bounds the time for which a reader holds the mutex that Add needs.
	copyBatchSize = 512
)

// The values of Closing.Kind.
const (
	KindViewer      = "viewer"
	KindHLS         = "hls"
	KindBroadcaster = "broadcaster"
)

// Closing is the record of one session that has ended at this relay.
type Closing struct {
	Kind   string `json:"kind"`
	Stream string `json:"stream"`
	// ID is a viewer's session ID, which stays the same when it resumes at another relay, or a broadcaster's epoch.
	ID        SessionID `json:"id"`
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at"`
	Reason    string    `json:"reason"`
	Handoff   string    `json:"handoff,omitempty"` // the reason of the latest handoff that it was sent
	// Cause names the latest event that cost a viewer media or time: the reason of a gap, or what limited a late write.
	Cause          string `json:"cause,omitempty"`
	GapCount       uint32 `json:"gap_count,omitempty"`
	LateWriteCount uint32 `json:"late_write_count,omitempty"`
	Resumed        bool   `json:"resumed,omitempty"`
	// IsAbnormal: the session had a Cause, or neither the client nor the end of the broadcast closed it.
	IsAbnormal bool `json:"abnormal,omitempty"`
}

// SessionID is hexadecimal in text, as in the viewer protocol.
type SessionID uint64

func (id SessionID) String() string { return strconv.FormatUint(uint64(id), 16) }

// MarshalText implements encoding.TextMarshaler.
func (id SessionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *SessionID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*id = SessionID(value)
	return err
}

// SessionLog is a ring of the latest closings. It is safe for concurrent use. A nil *SessionLog discards them.
type SessionLog struct {
	mutex      sync.Mutex
	batches    [maxClosings / copyBatchSize]*[copyBatchSize]Closing // allocated on first use
	addedCount int
}

// Add sets closing.EndedAt and copies it. It formats and writes nothing, so a fan-out worker may call it.
func (l *SessionLog) Add(closing Closing) {
	if l == nil {
		return
	}
	closing.EndedAt = time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch := &l.batches[l.addedCount%maxClosings/copyBatchSize]
	if *batch == nil {
		*batch = new([copyBatchSize]Closing)
	}
	(*batch)[l.addedCount%copyBatchSize] = closing
	l.addedCount++
}

// visitClosings calls visit for the kept closings from number first on, oldest first, and returns the next number.
func (l *SessionLog) visitClosings(first int, visit func(*Closing)) (next int) {
	var copied []Closing
	for next = first; ; next += len(copied) {
		l.mutex.Lock()
		next, copied = max(next, l.addedCount-maxClosings), copied[:0]
		if offset := next % copyBatchSize; next < l.addedCount {
			copied = append(copied, l.batches[next%maxClosings/copyBatchSize][offset:min(offset+l.addedCount-next, copyBatchSize)]...)
		}
		l.mutex.Unlock()
		if len(copied) == 0 || next-first > 2*maxClosings {
			return next
		}
		for index := range copied {
			visit(&copied[index])
		}
	}
}

// ServeHTTP writes one JSON line per closing, oldest first. The query parameters stream and id select some.
func (l *SessionLog) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	stream, id, encoder := request.FormValue("stream"), request.FormValue("id"), json.NewEncoder(writer)
	writer.Header().Set("Content-Type", "application/x-ndjson")
	l.mutex.Lock()
	first := max(l.addedCount-maxClosings, 0)
	l.mutex.Unlock()
	l.visitClosings(first, func(closing *Closing) {
		if (stream == "" || stream == closing.Stream) && (id == "" || id == closing.ID.String()) {
			_ = encoder.Encode(closing) // fails only if the client has gone
		}
	})
}

// Run writes viewers' closings to logger until ctx ends, and summaries of the abnormal ones to eventLogger.
// A gateway logs its broadcasters' closings itself.
func (l *SessionLog) Run(ctx context.Context, logger, eventLogger *slog.Logger) {
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for next := 0; ctx.Err() == nil; next = l.flush(next, logger, eventLogger) {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

type summary struct {
	example Closing
	count   int
}

// flush prefers abnormal closings when there are too many to log.
func (l *SessionLog) flush(first int, logger, eventLogger *slog.Logger) (next int) {
	var abnormal, normal []Closing
	var summaries []summary
	viewerCount := 0
	next = l.visitClosings(first, func(c *Closing) {
		if c.Kind == KindBroadcaster {
			return
		}
		viewerCount++
		if !c.IsAbnormal {
			normal = appendBounded(normal, *c, maxLoggedClosings)
			return
		}
		abnormal = appendBounded(abnormal, *c, maxLoggedClosings)
		if index := slices.IndexFunc(summaries, func(s summary) bool {
			return s.example.Stream == c.Stream && s.example.Reason == c.Reason && s.example.Cause == c.Cause && s.example.Handoff == c.Handoff
		}); index >= 0 {
			summaries[index].count++
		} else {
			summaries = appendBounded(summaries, summary{*c, 1}, maxSummaries)
		}
	})
	for _, c := range append(abnormal, normal...)[:min(viewerCount, maxLoggedClosings)] {
		logger.Info("session closed", "kind", c.Kind, streamKey, c.Stream, "id", c.ID, "reason", c.Reason, "duration", c.EndedAt.Sub(c.StartedAt).Round(time.Millisecond),
			"resumed", c.Resumed, "gaps", c.GapCount, "late_writes", c.LateWriteCount, "cause", c.Cause, "handoff", c.Handoff)
	}
	if viewerCount > maxLoggedClosings {
		logger.Info("more sessions closed; /sessions on monitor_listen lists them", "count", viewerCount-maxLoggedClosings)
	}
	for _, s := range summaries {
		eventLogger.Warn("viewer sessions ended abnormally", streamKey, s.example.Stream, "count", s.count, "reason", s.example.Reason,
			"cause", cmp.Or(s.example.Cause, "none"), "handoff", cmp.Or(s.example.Handoff, "none"), "example_id", s.example.ID)
	}
	return next
}

func appendBounded[Item any](items []Item, item Item, limit int) []Item {
	if len(items) == limit {
		return items
	}
	return append(items, item)
}
