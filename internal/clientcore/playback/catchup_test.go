package playback

import (
	"net/http"
	"testing"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestSecondStallIsNoticedSoonerOnce(t *testing.T) {
	h := startPlaying(t)
	h.send("http://a", encodeSegment(8, 100))
	resumeAt := func(relay, fallback string) {
		h.machine.HandleResponse(h.now, h.findConnection(relay), Response{Status: http.StatusOK})
		h.send(relay, wire.Session{Ticket: "resume", Fallbacks: []string{fallback}, CatchUp: true}.AppendFrame(nil))
	}
	h.advanceBy(wire.SilenceTimeout)
	resumeAt("http://f", "http://g")
	h.advanceBy(timing.PartSilenceTimeout - 1)
	h.expectOpen("http://f")
	h.advanceBy(1)
	resumeAt("http://g", "http://h")
	h.advanceBy(wire.SilenceTimeout - 1)
	h.expectOpen("http://g")
	h.send("http://g", encodeSegment(9, 100))
	h.advanceBy(wire.SilenceTimeout)
	resumeAt("http://h", "http://i")
	h.send("http://h", encodeSegment(10, 100))
	h.advanceBy(wire.SilenceTimeout - 1)
	h.expectOpen("http://h")
}

func TestDeclinedOverloadHandoffDoesNotPostponeTheSilenceTimeout(t *testing.T) {
	for reason, expected := range map[wire.HandoffReason]string{
		wire.HandoffOverload: "http://f", wire.HandoffRebalance: "http://a",
	} {
		h := startPlaying(t)
		h.send("http://a", encodeSegment(8, 100))
		h.advanceBy(timing.ViewerHeartbeatInterval)
		h.send("http://a", wire.Heartbeat{}.AppendFrame(nil), wire.Handoff{URL: "http://b", Reason: reason}.AppendFrame(nil))
		h.refuse(h.findConnection("http://b"), wire.Refusal{Code: wire.CodeUnavailable})
		h.advanceBy(wire.SilenceTimeout - timing.ViewerHeartbeatInterval)
		h.expectOpen(expected)
	}
}

func TestPromptHeartbeatShortensOnlyTheNextSilence(t *testing.T) {
	h := startPlaying(t)
	prompt := wire.Heartbeat{IsPrompt: true}.AppendFrame(nil)
	for _, next := range [][]byte{wire.Heartbeat{}.AppendFrame(nil), encodeSegment(8, 100)} {
		h.send("http://a", prompt, next)
		h.advanceBy(wire.SilenceTimeout - 1)
		h.expectOpen("http://a")
	}
	h.send("http://a", prompt)
	h.advanceBy(timing.PartSilenceTimeout)
	h.expectOpen("http://a", "http://f")
	// Every relay of a host can stall for that long, and the old one then delivers before any other accepts.
	h.send("http://a", encodeSegment(9, 100))
	h.expectOpen("http://a")
}

func TestOverloadHandoffAfterTheSilenceTimeoutStartsAResume(t *testing.T) {
	for _, hasHeartbeat := range []bool{true, false} {
		h := startPlaying(t)
		h.advanceBy(timing.ViewerHeartbeatInterval)
		if hasHeartbeat {
			h.send("http://a", wire.Heartbeat{}.AppendFrame(nil))
		}
		h.advanceBy(wire.SilenceTimeout - timing.ViewerHeartbeatInterval)
		h.send("http://a", wire.Handoff{URL: "http://t", Reason: wire.HandoffOverload}.AppendFrame(nil))
		h.advanceBy(HedgeDelay)
		h.expectOpen("http://t", "http://f")
		if request := h.parseRequest(h.findConnection("http://t")); request.Handoff != "" || request.Ticket == "" {
			t.Errorf("request = %+v, expected a resume with a ticket", request)
		}
	}
}
