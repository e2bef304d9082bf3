package playback

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

var lostHandoff = wire.Handoff{URL: "http://t", Reason: wire.HandoffUpstreamLost}.AppendFrame(nil)

// connectAfter completes the TCP handshake of the attempt at relay after connectTime.
func (h *harness) connectAfter(relay string, connectTime time.Duration) {
	h.t.Helper()
	h.advanceBy(connectTime)
	h.findConnection(relay).ConnectTime = connectTime
}

// startDistantViewer returns a viewer whose join at relay a took three round trips.
func startDistantViewer(t *testing.T, roundTrip time.Duration) *harness {
	h := newHarness(t, Config{Entries: []string{"http://a"}})
	h.connectAfter("http://a", roundTrip)
	h.advanceBy(2 * roundTrip)
	h.accept("http://a")
	h.events = nil
	return h
}

func TestHandoffOutlastsTheHandshakesOfALongPath(t *testing.T) {
	for _, path := range []struct{ currentMillis, targetMillis int }{{250, 250}, {10, 400}, {1100, 1100}} {
		h, roundTrip := startDistantViewer(t, time.Duration(path.currentMillis)*time.Millisecond), time.Duration(path.targetMillis)*time.Millisecond
		h.send("http://a", lostHandoff)
		h.connectAfter("http://t", roundTrip)
		h.advanceBy(2 * roundTrip)
		h.redirect(h.findConnection("http://t"), "http://u")
		h.connectAfter("http://u", roundTrip)
		h.advanceBy(2 * roundTrip)
		h.accept("http://u")
		record := encodeSegment(8, 100)
		h.send("http://u", record[:60])
		h.advanceBy(roundTrip)
		h.send("http://u", record[60:])
		h.expectEvents("accept http://u", "segment 8")
	}
}

func TestSlowJoinDoesNotExtendAHandoffOnAShortPath(t *testing.T) {
	const roundTrip, joinTime = 80 * time.Millisecond, 2 * time.Second
	for _, connectTime := range []time.Duration{roundTrip, joinTime - roundTrip} { // a busy relay, and slow DNS
		h := newHarness(t, Config{Entries: []string{"http://a"}})
		h.connectAfter("http://a", connectTime)
		h.advanceBy(joinTime - connectTime)
		h.accept("http://a")
		h.events = nil
		h.send("http://a", lostHandoff)
		h.connectAfter("http://t", roundTrip)
		h.advanceBy(HandoffTimeout - roundTrip)
		h.expectEvents("declined")
	}
}

func TestThirdHandoffOutlastsAPathBehindATCPProxy(t *testing.T) {
	h := startPlaying(t)
	for range 3 {
		h.send("http://a", lostHandoff)
		h.connectAfter("http://t", time.Millisecond)
		h.advanceBy(1200 * time.Millisecond)
	}
	h.accept("http://t")
	h.expectEvents("declined", "declined", "accept http://t")
}

func TestRefusalDuringTheBackoffKeepsItsHintAndTicket(t *testing.T) {
	for _, refusal := range []wire.Refusal{queued, {Code: wire.CodeUnavailable, RetryAfterMillis: 2000}} {
		h := newHarness(t, Config{Entries: []string{"http://a"}})
		h.advanceBy(HedgeDelay + 1)
		h.refuse(h.open[0], refusal)
		h.advanceBy(2*time.Second - 1)
		h.expectOpen()
		h.expectEvents("backoff", "refusal "+refusal.Code, "wait 2s")
		h.advanceBy(1)
		if ticket := h.parseRequest(h.open[0]).Ticket; ticket != refusal.Ticket {
			t.Errorf("the retry has ticket %q, expected %q", ticket, refusal.Ticket)
		}
	}
}

func TestRoundWaitsForTheHandshakesOfALongPath(t *testing.T) {
	h := newHarness(t, Config{Entries: []string{"http://a"}})
	h.connectAfter("http://a", 100*time.Millisecond)
	h.advanceBy(200 * time.Millisecond)
	h.refuse(h.open[0], queued)
	h.expectEvents("refusal queued", "wait 2s")
}
