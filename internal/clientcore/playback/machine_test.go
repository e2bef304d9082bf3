package playback

import (
	"io"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

var queued = wire.Refusal{Code: wire.CodeQueued, RetryAfterMillis: 2000, Ticket: "queue"}

// startPlaying returns a viewer that has read segment 7 at relay a.
func startPlaying(t *testing.T) *harness {
	h := newHarness(t, Config{})
	h.advanceBy(0)
	h.accept("http://a", "http://f", "http://g")
	h.send("http://a", encodeSegment(7, 10))
	h.expectEvents("accept http://a", "segment 7")
	return h
}

func TestJoinRacesSilentEntriesWithoutAbandoningThem(t *testing.T) {
	h := newHarness(t, Config{})
	h.advanceBy(HedgeDelay - 1)
	h.expectOpen("http://a")
	h.advanceBy(HedgeDelay + 1)
	h.expectOpen("http://a", "http://b", "http://c")
	h.accept("http://a")
	h.expectOpen("http://a")
}

func TestFailedOrUnavailableEntryIsReplacedAtOnce(t *testing.T) {
	h := newHarness(t, Config{})
	h.advanceBy(0)
	h.machine.HandleFailure(h.now, h.open[0], io.EOF)
	for _, relay := range []string{"http://b", "http://c"} {
		h.refuse(h.findConnection(relay), wire.Refusal{Code: wire.CodeUnavailable, RetryAfterMillis: 700})
	}
	h.expectEvents("refusal unavailable", "refusal unavailable", "wait 700ms")
}

func TestQueuedViewerRetriesWithItsTicket(t *testing.T) {
	for interval, expected := range map[time.Duration]time.Duration{0: 2 * time.Second, time.Second / 2: time.Second / 2} {
		h := newHarness(t, Config{RetryInterval: interval})
		h.advanceBy(HedgeDelay)
		h.refuse(h.open[1], queued)
		h.advanceBy(expected - 1)
		h.expectOpen()
		h.advanceBy(1)
		if request := h.parseRequest(h.open[0]); request.Ticket != "queue" {
			t.Errorf("retry is %+v, expected the queue ticket", request)
		}
	}
}

func TestRedirects(t *testing.T) {
	h := newHarness(t, Config{})
	h.advanceBy(0)
	for range 5 {
		h.redirect(h.open[0], "http://x")
		h.expectOpen("http://x")
	}
	h.redirect(h.open[0], "http://x")
	h.expectOpen("http://b")
	h.advanceBy(HedgeDelay)
	h.redirect(h.findConnection("http://c"), "http://b")
	h.expectOpen("http://b")

	h = newHarness(t, Config{Entries: []string{"https://a"}})
	h.advanceBy(0)
	h.redirect(h.open[0], "http://plain")
	h.expectOpen()
}

func TestSilenceResumesFromTheLastWholeRecord(t *testing.T) {
	h := startPlaying(t)
	h.send("http://a", encodeGap(8, 9), encodeSegment(10, 100)[:60])
	h.advanceBy(wire.RecordSilenceTimeout - 1)
	h.expectEvents("gap 8-9")
	h.advanceBy(1 + 2*HedgeDelay)
	h.expectOpen("http://a", "http://f", "http://g", "http://a")
	expected := wire.WatchRequest{Stream: "star", Ticket: "resume", After: segment.NewSequence(1, 9), Current: 2}
	if request := h.parseRequest(h.open[2]); request != expected {
		t.Errorf("resume is %+v, expected %+v", request, expected)
	}
	h.accept("http://g")
	h.send("http://g", encodeSegment(10, 100))
	h.expectEvents("disconnect no byte f", "accept http://g", "segment 10")
	h.expectOpen("http://g")
}

func TestSilenceBetweenRecordsHasTheLongerTimeout(t *testing.T) {
	h := startPlaying(t)
	h.send("http://a", encodeGap(8, 9))
	h.advanceBy(wire.SilenceTimeout - 1)
	h.expectEvents("gap 8-9")
	h.expectOpen("http://a")
	h.advanceBy(1)
	h.expectResumeAfterSilence()
}

func TestLateWakeUpIsNotSilence(t *testing.T) {
	h := startPlaying(t)
	h.now += time.Minute
	h.machine.Advance(h.now)
	h.send("http://a", encodeSegment(8, 1))
	h.advanceBy(time.Second)
	h.expectEvents("segment 8")
	h.expectOpen("http://a")
	// A driver that is always late still detects a real silence.
	for range 2 {
		h.now += time.Minute
		h.machine.Advance(h.now)
	}
	h.expectResumeAfterSilence()
}

func TestQueuedResumeTriesEveryCandidateFirst(t *testing.T) {
	h := startPlaying(t)
	h.machine.HandleFailure(h.now, h.open[0], io.EOF)
	for range 5 {
		if request := h.parseRequest(h.open[0]); request.Ticket != "resume" {
			t.Fatalf("resume is %+v, expected the resume ticket", request)
		}
		h.refuse(h.open[0], queued)
	}
	h.expectEvents("disconnect EOF", "refusal queued", "refusal queued", "refusal queued", "refusal queued", "refusal queued", "wait 2s")
	h.advanceBy(2 * time.Second)
	if request := h.parseRequest(h.open[0]); request.Ticket != "queue" || request.After.Index() != 7 {
		t.Errorf("retry is %+v, expected the queue ticket and the cursor", request)
	}
}

func TestHandoff(t *testing.T) {
	handoff := wire.Handoff{URL: "http://t", Reason: wire.HandoffDrain}.AppendFrame(nil)
	h := startPlaying(t)
	h.send("http://a", handoff, encodeSegment(8, 10), handoff, encodeSegment(9, 10))
	if request := h.parseRequest(h.findConnection("http://t")); request.Handoff != wire.HandoffDrain || request.After.Index() != 7 || len(h.held) != 1 {
		t.Fatalf("handoff is %+v with %d connections held, expected a drain after 7 with one", request, len(h.held))
	}
	h.advanceBy(HandoffTimeout)
	h.expectEvents("declined", "segment 8")
	h.expectOpen("http://a", "http://t")
	h.accept("http://t")
	h.send("http://t", encodeSegment(9, 10))
	h.expectEvents("accept http://t", "segment 9")
	h.expectOpen("http://t")
}

func TestHandoffFollowsRedirectsWithATimeoutForEach(t *testing.T) {
	h := startPlaying(t)
	h.send("http://a", wire.Handoff{URL: "http://t", Reason: wire.HandoffOverload}.AppendFrame(nil))
	h.advanceBy(HandoffTimeout / 2)
	h.redirect(h.findConnection("http://t"), "http://u")
	h.advanceBy(HandoffTimeout / 2)
	h.expectOpen("http://a", "http://u")
	h.advanceBy(HandoffTimeout / 2)
	h.expectOpen("http://a")
	h.expectEvents("declined")
}

func TestDeclinedHandoffDoesNotRestartTheSilenceTimeout(t *testing.T) {
	h := startPlaying(t)
	expected := h.now + wire.SilenceTimeout
	h.send("http://a", wire.Handoff{URL: "http://t", Reason: wire.HandoffUpstreamLost}.AppendFrame(nil))
	h.advanceBy(HandoffTimeout)
	h.expectEvents("declined")
	if deadline := h.machine.GetDeadline(); deadline != expected {
		t.Errorf("deadline is %v, expected %v", deadline, expected)
	}
}

func TestViewerReadsAgainAfterAHandoffThatOutlastsTheSilenceTimeout(t *testing.T) {
	h := startPlaying(t)
	h.send("http://a", wire.Handoff{URL: "http://t", Reason: wire.HandoffUpstreamLost}.AppendFrame(nil))
	for range 2 {
		h.advanceBy(HandoffTimeout - 1)
		h.redirect(h.findConnection("http://t"), "http://t")
	}
	h.advanceBy(HandoffTimeout + minReadTime - 1)
	h.expectEvents("declined")
}

func TestQueuedHandoffsDoNotHoldMediaBack(t *testing.T) {
	handoff := wire.Handoff{URL: "http://t", Reason: wire.HandoffUpstreamLost}.AppendFrame(nil)
	h := startPlaying(t)
	h.send("http://a", handoff, handoff, handoff, handoff, encodeSegment(8, 10))
	h.advanceBy(HandoffTimeout)
	h.advanceBy(HandoffTimeout)
	h.expectEvents("declined", "declined", "segment 8")
	h.expectOpen("http://a")
	h.advanceBy(minReadTime)
	h.send("http://a", handoff)
	h.expectOpen("http://a", "http://t")
}

func TestRecordsAreNotFiltered(t *testing.T) {
	h := startPlaying(t)
	unknown := append(wire.AppendFrameHeader(nil, 15, 3), 1, 2, 3)
	h.send("http://a", encodeSegment(7, 0), unknown, encodeSegment(3, 1), encodeSegment(20, 1), wire.End{}.AppendFrame(nil), encodeSegment(21, 1))
	h.expectEvents("segment 7", "segment 3", "segment 20", "finish <nil>")
	h.expectOpen()
}

func TestWrongChecksumResumesBeforeTheSegment(t *testing.T) {
	h := startPlaying(t)
	corrupt := encodeSegment(8, 10)
	corrupt[len(corrupt)-1]++
	h.send("http://a", corrupt)
	h.expectEvents("disconnect malformed")
	if request := h.parseRequest(h.open[0]); request.After.Index() != 7 {
		t.Errorf("resume is %+v, expected the cursor at 7", request)
	}
}

func TestFinalRefusals(t *testing.T) {
	for _, code := range []string{wire.CodeBadRequest, wire.CodeUnauthorized} {
		h := newHarness(t, Config{})
		h.advanceBy(0)
		h.refuse(h.open[0], wire.Refusal{Code: code})
		h.expectEvents("refusal "+code, "finish "+code)
	}
	h := startPlaying(t)
	h.machine.HandleFailure(h.now, h.open[0], io.EOF)
	h.refuse(h.open[0], wire.Refusal{Code: wire.CodeEnded})
	h.expectEvents("disconnect EOF", "finish <nil>")
}

func TestResumeAfterTheEndReportsTheGap(t *testing.T) {
	h := startPlaying(t)
	h.machine.HandleFailure(h.now, h.open[0], io.EOF)
	h.refuse(h.open[0], wire.Refusal{Code: wire.CodeEnded, Gap: &wire.FinalGap{First: 8, Last: 9}})
	h.expectEvents("disconnect EOF", "gap 8-9", "finish <nil>")
}

func TestExpiredTicketIsDropped(t *testing.T) {
	h := newHarness(t, Config{})
	h.advanceBy(0)
	h.refuse(h.open[0], queued)
	h.advanceBy(2 * time.Second)
	h.refuse(h.open[0], wire.Refusal{Code: wire.CodeUnauthorized})
	h.advanceBy(maxBackoff)
	if request := h.parseRequest(h.open[0]); request.Ticket != "" {
		t.Errorf("retry is %+v, expected no ticket", request)
	}
}

func TestSlowRedirectsOfAHandoffHaveATotalTimeout(t *testing.T) {
	h := startPlaying(t)
	h.send("http://a", wire.Handoff{URL: "http://t", Reason: wire.HandoffDrain}.AppendFrame(nil), encodeSegment(8, 10))
	for range 3 {
		h.advanceBy(HandoffTimeout - 1)
		h.redirect(h.findConnection("http://t"), "http://t")
	}
	h.advanceBy(3)
	h.expectEvents("declined", "segment 8")
}

func TestResumeNamesTheRenditionOfTheLatestSessionRecord(t *testing.T) {
	h := startPlaying(t)
	h.send("http://a", wire.Session{Ticket: "next", Broadcast: segment.Broadcast{Epoch: 2}, Rendition: 4}.AppendFrame(nil))
	h.machine.HandleFailure(h.now, h.open[0], io.EOF)
	if request := h.parseRequest(h.open[0]); request.Ticket != "next" || request.Current != 4 {
		t.Errorf("resume is %+v, expected the ticket and the rendition of the new ladder", request)
	}
}

func TestDisplacedViewerKeepsItsFallbacks(t *testing.T) {
	h := newHarness(t, Config{Entries: []string{"http://a"}})
	h.advanceBy(0)
	h.accept("http://a", "http://f")
	h.machine.HandleFailure(h.now, h.open[0], io.EOF)
	h.refuse(h.findConnection("http://f"), wire.Refusal{Code: wire.CodeQueued, RetryAfterMillis: 2000, Ticket: "resume"})
	h.machine.HandleFailure(h.now, h.findConnection("http://a"), io.EOF)
	h.advanceBy(2 * time.Second)
	h.machine.HandleFailure(h.now, h.findConnection("http://a"), io.EOF)
	h.expectOpen("http://f")
}
