package playback

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// harness is a machine's driver and observer. It checks the contracts of both.
type harness struct {
	t       *testing.T
	machine *Machine
	now     time.Duration
	// open lists the connections in the order opened, and held those not being read.
	open, held []*Connection
	onOpen     func(*Connection)
	events     []string
	payload    []byte
	onRange    func(first, last segment.Sequence)
}

func newHarness(t *testing.T, config Config) *harness {
	h := &harness{t: t}
	if config.Entries == nil {
		config.Entries = []string{"http://a", "http://b", "http://c"}
	}
	config.Request.Stream = "star"
	h.machine = NewMachine(config, h, h)
	return h
}

func (h *harness) Open(connection *Connection) {
	if h.open = append(h.open, connection); h.onOpen != nil {
		h.onOpen(connection)
	}
}

func (h *harness) Close(connection *Connection) {
	index := slices.Index(h.open, connection)
	if index < 0 {
		h.t.Fatalf("connection to %s was closed twice", connection.Relay)
	}
	h.open = slices.Delete(h.open, index, index+1)
}

func (h *harness) SetReading(connection *Connection, isReading bool) {
	if h.held = nil; !isReading {
		h.held = []*Connection{connection}
	}
}

func (h *harness) addEvent(format string, arguments ...any) {
	h.events = append(h.events, fmt.Sprintf(format, arguments...))
}

func (h *harness) OnAccept(relay string, _ *wire.Session) { h.addEvent("accept %s", relay) }
func (h *harness) OnSession(*wire.Session)                { h.addEvent("session") }
func (h *harness) OnRefusal(_ string, r *wire.Refusal)    { h.addEvent("refusal %s", r.Code) }
func (h *harness) OnHeartbeat(wire.Heartbeat)             { h.addEvent("heartbeat") }
func (h *harness) OnHandoffDeclined()                     { h.addEvent("declined") }
func (h *harness) OnDisconnect(cause error)               { h.addEvent("disconnect %.9v", cause.Error()) }
func (h *harness) OnFinish(err error)                     { h.addEvent("finish %v", err) }

func (h *harness) OnWait(delay time.Duration, _ string, refusal *wire.Refusal, _ error) {
	if refusal != nil && refusal.RetryAfterMillis > 0 {
		h.addEvent("wait %v", delay)
	} else {
		h.addEvent("backoff")
	}
}

func (h *harness) OnPayload(_ *segment.Segment, offset int, data []byte) {
	h.payload = append(h.payload[:offset], data...)
}

func (h *harness) OnSegment(header *segment.Segment, size int) {
	if size != len(h.payload) || segment.ComputeChecksum(h.payload) != header.Checksum {
		h.t.Fatalf("segment %v: the %d bytes from OnPayload are not its %d bytes", header.Sequence, len(h.payload), size)
	}
	if h.addEvent("segment %d", header.Sequence.Index()); h.onRange != nil {
		h.onRange(header.Sequence, header.Sequence)
	}
}

func (h *harness) OnGap(gap segment.Gap) {
	if h.addEvent("gap %d-%d", gap.First.Index(), gap.Last.Index()); h.onRange != nil {
		h.onRange(gap.First, gap.Last)
	}
}

// advanceBy wakes the machine punctually at each deadline within duration.
func (h *harness) advanceBy(duration time.Duration) {
	end := h.now + duration
	for stepCount := 0; h.machine.GetDeadline() <= end; stepCount++ {
		if stepCount > 1000 {
			h.t.Fatalf("the machine's deadline stays at %v", h.machine.GetDeadline())
		}
		h.now = max(h.now, h.machine.GetDeadline())
		h.machine.Advance(h.now)
	}
	h.now = end
}

func (h *harness) findConnection(relay string) *Connection {
	h.t.Helper()
	index := slices.IndexFunc(h.open, func(c *Connection) bool { return c.Relay == relay })
	if index < 0 {
		h.t.Fatalf("no connection to %s is open; events: %q", relay, h.events)
	}
	return h.open[index]
}

func (h *harness) parseRequest(connection *Connection) wire.WatchRequest {
	_, query, _ := strings.Cut(connection.Target, "?")
	request, err := wire.ParseWatchRequest("star", query)
	if err != nil {
		h.t.Fatal(err)
	}
	return request
}

func (h *harness) send(relay string, records ...[]byte) {
	h.t.Helper()
	h.machine.HandleData(h.now, h.findConnection(relay), slices.Concat(records...))
}

func (h *harness) accept(relay string, fallbacks ...string) {
	h.t.Helper()
	h.machine.HandleResponse(h.now, h.findConnection(relay), Response{Status: http.StatusOK})
	h.send(relay, wire.Session{Ticket: "resume", Rendition: 1, Fallbacks: fallbacks}.AppendFrame(nil))
}

func (h *harness) refuse(connection *Connection, refusal wire.Refusal) {
	body, _ := json.Marshal(refusal)
	h.machine.HandleResponse(h.now, connection, Response{Status: http.StatusServiceUnavailable, Body: body})
}

func (h *harness) redirect(connection *Connection, relay string) {
	h.machine.HandleResponse(h.now, connection, Response{Status: http.StatusTemporaryRedirect, Location: relay + connection.Target})
}

// expectEvents checks and clears the events so far.
func (h *harness) expectEvents(expected ...string) {
	h.t.Helper()
	if !slices.Equal(h.events, expected) {
		h.t.Fatalf("events are %q, expected %q", h.events, expected)
	}
	h.events = nil
}

func (h *harness) expectOpen(expected ...string) {
	h.t.Helper()
	var relays []string
	for _, connection := range h.open {
		relays = append(relays, connection.Relay)
	}
	if !slices.Equal(relays, expected) {
		h.t.Fatalf("open connections are %q, expected %q", relays, expected)
	}
}

func encodeSegment(index uint32, size int) []byte {
	payload := slices.Repeat([]byte{byte(index)}, size)
	s := segment.Segment{Sequence: segment.NewSequence(1, index), Rendition: 2, Checksum: segment.ComputeChecksum(payload), Payload: payload}
	return append(wire.AppendSegmentHeader(nil, &s), payload...)
}

func encodeGap(first, last uint32) []byte {
	return wire.AppendGap(nil, segment.Gap{First: segment.NewSequence(1, first), Last: segment.NewSequence(1, last)})
}
