package playback

import (
	"io"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// expectResumeAfterSilence checks that the resume at the first fallback has just begun, and replaces the connection.
func (h *harness) expectResumeAfterSilence() {
	h.t.Helper()
	h.expectOpen("http://a", "http://f")
	h.accept("http://f")
	h.expectEvents("disconnect no byte f", "accept http://f")
	h.expectOpen("http://f")
}

func TestStallOfOneSecondKeepsTheConnection(t *testing.T) {
	h, records := startPlayingParts(t), encodeParts(10)
	const splitSize = wire.PartOverhead + 1
	h.send("http://a", records[0], records[1][:splitSize])
	h.advanceBy(time.Second)
	h.send("http://a", records[1][splitSize:], records[2], records[3])
	h.advanceBy(timing.PartSilenceTimeout - 1)
	h.expectEvents("part 0", "part 1", "part 2", "part 3", "segment 10")
	h.expectOpen("http://a")
}

func TestConnectionThatStallsRepeatedlyIsClosed(t *testing.T) {
	h := startPlayingParts(t)
	h.advanceBy(time.Second)
	h.send("http://a", wire.Heartbeat{}.AppendFrame(nil))
	h.advanceBy(timing.PartSilenceTimeout)
	h.expectEvents("heartbeat", "disconnect no byte f")
	h.expectOpen("http://f")
}

func TestRelayThatReplacesARecoveredConnectionIsTriedFirst(t *testing.T) {
	h := startPlayingParts(t)
	silent := h.open[0]
	h.advanceBy(timing.PartSilenceTimeout + HedgeDelay)
	h.expectOpen("http://a", "http://f", "http://a")
	h.machine.HandleData(h.now, silent, wire.Heartbeat{}.AppendFrame(nil))
	h.machine.HandleFailure(h.now, silent, io.EOF)
	h.expectOpen("http://a")
}

func TestSilentConnectionIsReportedLostOnce(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(h *harness)
		expected []string
	}{
		"failure": {
			func(h *harness) { h.machine.HandleFailure(h.now, h.open[0], io.EOF) }, []string{"disconnect no byte f"},
		},
		"refusal":  {func(h *harness) { h.refuse(h.open[1], queued) }, []string{"disconnect no byte f", "refusal queued"}},
		"no relay": {func(h *harness) { h.advanceBy(4 * HedgeDelay) }, []string{"disconnect no byte f", "backoff"}},
		"stop":     {func(h *harness) { h.machine.Stop() }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := startPlayingParts(t)
			silent := h.open[0]
			h.advanceBy(timing.PartSilenceTimeout)
			test.end(h)
			h.machine.HandleData(h.now, silent, encodeParts(10)[0])
			h.expectEvents(test.expected...)
			if !silent.isClosed {
				t.Error("the silent connection is still open")
			}
		})
	}
}

func TestConnectedAttemptOnALongPathIsHedgedAfterItsAnswerIsDue(t *testing.T) {
	const roundTrip = 180 * time.Millisecond
	h := newHarness(t, Config{})
	h.advanceBy(roundTrip)
	h.open[0].ConnectTime = roundTrip
	h.advanceBy((answerRoundTripCount-1)*roundTrip - 1)
	h.expectOpen("http://a")
	h.advanceBy(1)
	h.expectOpen("http://a", "http://b")
}
