package diagnosis

import (
	"bytes"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func newLogger(level slog.Level) (*slog.Logger, *bytes.Buffer) {
	output := new(bytes.Buffer)
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: level})), output
}

func TestRecordsAboutStreamsBecomeEvents(t *testing.T) {
	var log EventLog
	base, output := newLogger(slog.LevelError)
	logger := log.NewLogger(base)
	logger.Info("about no stream")
	logger.Debug("too detailed", "stream", "shop")
	logger.With("stream", "shop").Warn("input stalled", "silence", 2004*time.Millisecond, "reason", "two words", "error", nil)
	events := log.TakeEvents()
	if len(events) != 1 || events[0].Stream != "shop" || !events[0].Warning || events[0].Detail != `silence=2s reason="two words"` {
		t.Errorf("events are %+v", events)
	}
	if output.Len() > 0 || len(log.TakeEvents()) > 0 {
		t.Errorf("the log has %q below its level, or an event was returned twice", output)
	}
}

func TestFloodOfOneMessageIsBounded(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		var log EventLog
		base, output := newLogger(slog.LevelInfo)
		logger := log.NewLogger(base)
		for range 10_000 {
			LogRefusal(logger, "rtmp", "shop", "wrong key")
		}
		logger.Warn("input stalled", "stream", "shop")
		time.Sleep(time.Second)
		LogRefusal(logger, "rtmp", "shop", "wrong key")
		if text := output.String(); strings.Count(text, "\n") != eventBurst+2 || !strings.Contains(text, "input stalled") || !strings.HasSuffix(text, "suppressed=9800\n") {
			t.Errorf("the log has %d lines, and ends with %q", strings.Count(text, "\n"), text[len(text)-300:])
		}
		if count := len(log.TakeEvents()); count != maxEventsPerReport {
			t.Errorf("one heartbeat has %d events, expected %d", count, maxEventsPerReport)
		}
	})
}

func TestRefusalOmitsNameThatMayBeToken(t *testing.T) {
	logger, output := newLogger(slog.LevelInfo)
	token := "Ag" + strings.Repeat("x", 37)
	if LogRefusal(logger, "rtmp", token, "not issued for stream "+token); strings.Contains(output.String(), "xx") {
		t.Errorf("the log has %q", output)
	}
}

func TestSurgeOfClosingsIsBounded(t *testing.T) {
	var sessions SessionLog
	var events EventLog
	const count = maxClosings + 1000
	for index := range count {
		sessions.Add(Closing{Kind: KindViewer, Stream: "star", ID: SessionID(index), Reason: "peer_closed"})
	}
	for range 3 {
		sessions.Add(Closing{Kind: KindViewer, Stream: "shop", ID: 0xabcdef, Reason: "stalled", Cause: "slow_reader", IsAbnormal: true})
	}
	logger, output := newLogger(slog.LevelInfo)
	next := sessions.flush(0, logger, events.NewLogger(slog.New(slog.DiscardHandler)))
	if text := output.String(); next != count+3 || strings.Count(text, "\n") != maxLoggedClosings+1 || strings.Count(text, "id=abcdef reason=stalled") != 3 {
		t.Errorf("flush returned %d and logged:\n%s", next, text)
	}
	if taken := events.TakeEvents(); len(taken) != 1 || taken[0].Stream != "shop" || !strings.HasPrefix(taken[0].Detail, "count=3 reason=stalled cause=slow_reader") {
		t.Errorf("events are %+v", taken)
	}
	if output.Reset(); sessions.flush(next, logger, logger) != next || output.Len() > 0 {
		t.Errorf("a second flush logged %q", output)
	}
	for query, expectedCount := range map[string]int{"": maxClosings, "stream=shop": 3, "id=abcdef": 3, "id=1": 0, "id=1000&stream=star": 1} {
		recorder := httptest.NewRecorder()
		sessions.ServeHTTP(recorder, httptest.NewRequest("GET", "/sessions?"+query, nil))
		if actual := strings.Count(recorder.Body.String(), "\n"); actual != expectedCount {
			t.Errorf("query %q gave %d records, expected %d", query, actual, expectedCount)
		}
	}
}

func BenchmarkAddClosing(b *testing.B) {
	var sessions SessionLog
	b.ReportAllocs()
	for b.Loop() {
		sessions.Add(Closing{Kind: KindViewer, Stream: "star", Reason: "peer_closed"})
	}
}
