package playback

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func listEntries(count int) (entries []string) {
	for index := range count {
		entries = append(entries, fmt.Sprintf("http://e%d", index))
	}
	return entries
}

func TestSilentClusterGetsFewAttempts(t *testing.T) {
	h, attemptCount := newHarness(t, Config{Entries: listEntries(12)}), 0
	h.onOpen = func(*Connection) { attemptCount++ }
	if h.advanceBy(time.Second); attemptCount != 1+initialHedgeCount {
		t.Errorf("%d attempts in the first second, expected %d", attemptCount, 1+initialHedgeCount)
	}
	// Without a budget there would be 4 a second.
	if h.advanceBy(time.Minute); attemptCount < 15 || attemptCount > 45 {
		t.Errorf("%d attempts in a minute, expected 15 to 45", attemptCount)
	}
}

func TestBackoffGrowsWithJitterWhileConnectionsAreClosed(t *testing.T) {
	lastDelays := map[time.Duration]bool{}
	for seed := range uint64(10) {
		h := newHarness(t, Config{Entries: listEntries(1), Seed: seed})
		var delay time.Duration
		for failureCount := 1; failureCount < 12; failureCount++ {
			h.advanceBy(delay)
			h.machine.HandleFailure(h.now, h.open[0], io.EOF)
			limit := min(minBackoff<<failureCount, maxBackoff)
			if delay = h.machine.GetDeadline() - h.now; delay < limit/2 || delay > limit {
				t.Fatalf("the delay after %d failures is %v, expected %v to %v", failureCount, delay, limit/2, limit)
			}
		}
		lastDelays[delay] = true
	}
	if len(lastDelays) < 10 {
		t.Errorf("10 viewers have %d distinct delays", len(lastDelays))
	}
}

func TestQueuedViewerRetriesOnItsKeptConnection(t *testing.T) {
	body, _ := json.Marshal(queued)
	for isPinned, expectedCount := range map[bool]int{false: 1, true: 3} {
		h, relays := newHarness(t, Config{Entries: listEntries(1000), Request: wire.WatchRequest{Pinned: isPinned}}), map[string]bool{}
		h.advanceBy(0)
		for range 3 * maxPinnedKeptCount {
			relays[h.open[0].Relay] = true
			h.machine.HandleResponse(h.now, h.open[0], Response{Status: http.StatusServiceUnavailable, Body: body, IsKeptAlive: true})
			h.advanceBy(queued.GetRetryAfter())
		}
		if len(relays) != expectedCount {
			t.Errorf("with Pinned %v the viewer used %d relays, expected %d", isPinned, len(relays), expectedCount)
		}
		if !isPinned {
			h.advanceBy(keptHedgeDelay - 1)
			h.expectOpen("http://e0")
			if h.advanceBy(1); len(h.open) != 2 {
				t.Error("a silent kept connection got no hedge")
			}
		}
	}
}

// deliverStream sends segments of one second from whichever relay the viewer reads, each over getTransferTime(relay),
// and calls answer for each handoff. It returns the times of the handoffs.
func deliverStream(h *harness, duration time.Duration, getTransferTime func(relay string) time.Duration, answer func(*Connection)) (moves []time.Duration) {
	const step = 100 * time.Millisecond
	for end := h.now + duration; h.now < end; {
		active, startedAt := h.machine.active, h.now
		s := segment.Segment{Sequence: h.machine.config.Request.After + 1, Duration: time.Second, Payload: make([]byte, 10_000)}
		s.Checksum = segment.ComputeChecksum(s.Payload)
		record := append(wire.AppendSegmentHeader(nil, &s), s.Payload...)
		for piece := range slices.Chunk(record, 1+len(record)/int(1+getTransferTime(active.Relay)/step)) {
			h.advanceBy(step)
			if h.machine.HandleData(h.now, active, piece); len(h.open) > 1 {
				moves = append(moves, h.now)
				answer(h.open[1])
			}
			if h.machine.active != active {
				break
			}
		}
		h.advanceBy(max(startedAt+time.Second-h.now, 0))
	}
	return moves
}

func TestViewerLeavesARelayThatIsTooSlow(t *testing.T) {
	for transferTime, limit := range map[time.Duration]time.Duration{10 * time.Second: 1200 * time.Millisecond, 1300 * time.Millisecond: 6 * time.Second} {
		h := startPlaying(t)
		moves := deliverStream(h, time.Minute, func(relay string) time.Duration {
			if relay == "http://a" {
				return transferTime
			}
			return 0
		}, func(attempt *Connection) {
			if request := h.parseRequest(attempt); request.Handoff != wire.HandoffOverload || request.Ticket != "resume" {
				t.Errorf("the move is %+v, expected an overload handoff with the ticket", request)
			}
			h.accept(attempt.Relay, "http://a")
		})
		if h.expectOpen("http://f"); len(moves) != 1 || moves[0] > limit {
			t.Errorf("with %v per segment the viewer moved at %v, expected once within %v", transferTime, moves, limit)
		}
	}
}

func TestViewerWithASlowLinkRarelyMoves(t *testing.T) {
	for _, isAccepted := range []bool{true, false} {
		h, targets := startPlaying(t), map[string]bool{}
		moves := deliverStream(h, 10*time.Minute, func(string) time.Duration { return 4 * time.Second }, func(attempt *Connection) {
			if targets[attempt.Relay] = true; isAccepted {
				h.accept(attempt.Relay, "http://x"+attempt.Relay[7:], "http://y"+attempt.Relay[7:])
			} else {
				h.refuse(attempt, wire.Refusal{Code: wire.CodeUnavailable})
			}
		})
		if len(moves) > 9 || len(targets) < 2 || isAccepted && moves[1]-moves[0] < ownLinkInterval {
			t.Errorf("with isAccepted %v the viewer tried %d relays at %v", isAccepted, len(targets), moves)
		}
	}
}

func TestDistantViewerMovesOnlyIfItHasKeptUpOrIsFarTooSlow(t *testing.T) {
	for _, test := range []struct {
		fastDuration, transferTime time.Duration
		isMoveExpected             bool
	}{
		{0, 1400 * time.Millisecond, false},
		{3 * time.Second, 1400 * time.Millisecond, true},
		{0, 10 * time.Second, true},
	} {
		h := newHarness(t, Config{Entries: []string{"http://a"}})
		h.connectAfter("http://a", 2*longRoundTrip)
		h.advanceBy(4 * longRoundTrip)
		h.accept("http://a", "http://f")
		refuse := func(attempt *Connection) { h.refuse(attempt, queued) }
		deliverStream(h, test.fastDuration, func(string) time.Duration { return 0 }, refuse)
		moves := deliverStream(h, time.Minute, func(string) time.Duration { return test.transferTime }, refuse)
		if hasMoved := len(moves) > 0; hasMoved != test.isMoveExpected {
			t.Errorf("with %+v the viewer moved at %v", test, moves)
		}
	}
}

func TestDistantViewerThatIsSkippedForItsBacklogHasNotKeptUp(t *testing.T) {
	expectedMoves := map[segment.GapReason]bool{segment.GapSlowConsumer: false, segment.GapSource: true}
	for reason, isMoveExpected := range expectedMoves {
		h := newHarness(t, Config{Entries: []string{"http://a"}})
		h.connectAfter("http://a", 2*longRoundTrip)
		h.advanceBy(4 * longRoundTrip)
		h.accept("http://a", "http://f")
		refuse := func(attempt *Connection) { h.refuse(attempt, queued) }
		for range 10 {
			deliverStream(h, 3*time.Second, func(string) time.Duration { return 800 * time.Millisecond }, refuse)
			skipped := h.machine.config.Request.After + 1
			h.send("http://a", wire.AppendGap(nil, segment.Gap{First: skipped, Last: skipped, Reason: reason}))
		}
		moves := deliverStream(h, time.Minute, func(string) time.Duration { return 1400 * time.Millisecond }, refuse)
		if hasMoved := len(moves) > 0; hasMoved != isMoveExpected {
			t.Errorf("after gaps with reason %v, the viewer moved at %v", reason, moves)
		}
	}
}

func TestViewerStaysIfItKeepsUpOrTheBroadcasterIsLate(t *testing.T) {
	h := startPlaying(t)
	// One segment in four takes 1.8 s.
	callCount := 0
	moves := deliverStream(h, time.Minute, func(string) time.Duration {
		if callCount++; callCount%4 == 0 {
			return 1800 * time.Millisecond
		}
		return 600 * time.Millisecond
	}, func(attempt *Connection) { h.refuse(attempt, queued) })
	for range 20 { // segments come at half their rate, but each quickly
		h.send("http://a", wire.Heartbeat{}.AppendFrame(nil))
		h.advanceBy(time.Second)
		h.send("http://a", wire.Heartbeat{}.AppendFrame(nil))
		moves = append(moves, deliverStream(h, 1, func(string) time.Duration { return 0 }, func(attempt *Connection) { h.refuse(attempt, queued) })...)
	}
	if len(moves) > 0 {
		t.Errorf("the viewer moved at %v", moves)
	}
}

func TestBackupIsTriedInTimeAfterThreeSilentEntries(t *testing.T) {
	const backup = "http://backup"
	h, isTried := newHarness(t, Config{Entries: listEntries(3), Discovered: func() []string { return []string{backup} }}), false
	h.onOpen = func(attempt *Connection) { isTried = isTried || attempt.Relay == backup }
	if h.advanceBy(time.Second); isTried {
		t.Error("the backup was tried within the first second")
	}
	if h.advanceBy(300 * time.Millisecond); !isTried {
		t.Error("the backup was not tried within 1.3 s")
	}
}
