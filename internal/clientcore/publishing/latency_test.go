package publishing

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestAttemptOutlastsTheHandshakesOfALongPath(t *testing.T) {
	const roundTrip = 520 * time.Millisecond
	for _, isHandoff := range []bool{false, true} {
		f := newAttachedFixture(t)
		previous := f.findConnection("a")
		if f.advanceBy(minBackoff); isHandoff {
			f.HandleFrame(f.now, previous, newHandoffFrame("c", wire.HandoffDrain))
		} else {
			f.HandleFailure(f.now, previous, io.EOF)
		}
		attempt := f.findConnection("c")
		f.advanceBy(roundTrip)
		attempt.ConnectTime = roundTrip
		f.advanceBy(2 * roundTrip)
		if f.HandleFrame(f.now, attempt, toFrame(wire.IngestSession{})); f.GetRelay() != "http://c" {
			t.Errorf("with isHandoff %v the relay is %s, expected http://c", isHandoff, f.GetRelay())
		}
	}
}

func TestConfirmationOverALongPathIsNoStall(t *testing.T) {
	const roundTrip = 520 * time.Millisecond
	f := newFixture(t, 1)
	f.respond("a", http.StatusOK, wire.IngestGrant{Epoch: 7, Grant: "grant"})
	f.findConnection("a").ConnectTime = roundTrip
	f.advanceBy(3 * roundTrip)
	f.sendRecord("a", wire.IngestSession{})
	f.log = nil
	f.current.progress.recordSend(f.now, 100*time.Millisecond)
	f.advanceBy(roundTrip - 1)
	f.sendRecord("a", wire.IngestStatus{})
	f.advanceBy(wire.IngestStatusInterval)
	f.expectLog()
}
