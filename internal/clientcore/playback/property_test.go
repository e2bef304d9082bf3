package playback

import (
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// modelConnection is the relay's end of a connection. It follows the protocol,
// but may fail at any byte.
type modelConnection struct {
	request              wire.WatchRequest
	isAccepted, isSilent bool
	nextIndex            uint32
	unsent               []byte
}

// TestExactlyOnceUnderRandomFailures checks that correct relays, however they
// fail, give an unbroken sequence, and that the viewer recovers when failures stop.
func TestExactlyOnceUnderRandomFailures(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := newHarness(t, Config{Seed: seed})
		var cursor segment.Sequence
		h.onRange = func(first, last segment.Sequence) {
			if cursor != 0 && first != cursor+1 {
				t.Fatalf("seed %d: %v follows %v", seed, first, cursor)
			}
			cursor = last
		}
		h.onOpen = func(connection *Connection) {
			connection.Handle = &modelConnection{request: h.parseRequest(connection)}
			if len(h.open) > 7 {
				t.Fatalf("seed %d: %d connections are open among 6 relays", seed, len(h.open))
			}
		}
		runModel := func(stepCount int, failureShare float64) {
			for range stepCount {
				h.advanceBy(time.Duration(random.IntN(40)) * time.Millisecond)
				for _, connection := range slices.Clone(h.open) {
					if slices.Contains(h.open, connection) && !slices.Contains(h.held, connection) {
						stepRelay(h, connection, random, random.Float64() < failureShare, failureShare > 0)
					}
				}
			}
		}
		runModel(1000, random.Float64()*0.6)
		before := cursor
		if runModel(500, 0); cursor == before || len(h.open) != 1 {
			t.Fatalf("seed %d: after the failures the cursor went from %v to %v, with %d connections", seed, before, cursor, len(h.open))
		}
		h.machine.Stop()
		h.expectOpen()
	}
}

func stepRelay(h *harness, connection *Connection, random *rand.Rand, isFailing, isSlow bool) {
	model := connection.Handle.(*modelConnection)
	drawRelay := func() string { return "http://" + string(rune('a'+random.IntN(6))) }
	failure := -1
	if isFailing {
		failure = random.IntN(6)
	}
	switch {
	case model.isSilent || isSlow && random.IntN(2) == 0:
	case failure == 0:
		model.isSilent = true
	case failure == 1:
		h.machine.HandleFailure(h.now, connection, io.EOF)
	case model.isAccepted && failure >= 4:
		model.unsent = wire.Handoff{URL: drawRelay(), Reason: wire.HandoffDrain}.AppendFrame(model.unsent)
	case model.isAccepted && failure == 3:
		model.unsent = append(model.unsent, encodeGap(model.nextIndex, model.nextIndex+1)...)
		model.nextIndex += 2
	case model.isAccepted:
		model.unsent = append(model.unsent, encodeSegment(model.nextIndex, random.IntN(50))...)
		model.nextIndex++
		count := 1 + random.IntN(len(model.unsent))
		h.machine.HandleData(h.now, connection, model.unsent[:count])
		model.unsent = model.unsent[count:]
	case failure == 2:
		h.refuse(connection, queued)
	case failure == 3:
		h.refuse(connection, wire.Refusal{Code: wire.CodeUnavailable, RetryAfterMillis: 300})
	case failure >= 4:
		h.redirect(connection, drawRelay())
	default:
		model.isAccepted, model.nextIndex = true, model.request.After.Index()+1
		model.unsent = wire.Session{Ticket: "resume", Fallbacks: []string{drawRelay(), drawRelay()}}.AppendFrame(nil)
		h.machine.HandleResponse(h.now, connection, Response{Status: http.StatusOK})
	}
}

// FuzzRecords checks that any body gives the same events however it is split.
func FuzzRecords(f *testing.F) {
	session := wire.Session{Ticket: "t", Fallbacks: []string{"http://f"}}.AppendFrame(nil)
	f.Add(slices.Concat(session, encodeSegment(1, 40), encodeGap(2, 3), wire.Heartbeat{}.AppendFrame(nil), encodeSegment(4, 0), wire.End{}.AppendFrame(nil)), uint8(0))
	f.Add(slices.Concat(session, wire.Handoff{URL: "http://t"}.AppendFrame(nil), encodeSegment(1, 9), session), uint8(6))
	f.Add(slices.Concat(session, wire.AppendFrameHeader(nil, wire.TypeSegment, 2), []byte{0, 0}), uint8(2))
	f.Fuzz(func(t *testing.T, body []byte, extraPieceSize uint8) {
		listEvents := func(pieceSize int) []string {
			h := newHarness(t, Config{})
			h.advanceBy(0)
			connection := h.open[0]
			for piece := range slices.Chunk(body, pieceSize) {
				h.machine.HandleData(h.now, connection, piece)
			}
			h.advanceBy(5 * time.Second)
			return h.events
		}
		if whole, split := listEvents(1+len(body)), listEvents(1+int(extraPieceSize)); !slices.Equal(whole, split) {
			t.Fatalf("events are %q for the whole body and %q for its pieces", whole, split)
		}
	})
}
