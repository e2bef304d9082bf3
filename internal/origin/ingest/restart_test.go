package ingest

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestFullHallAdmitsASellerWhoseReservationItLostInARestart(t *testing.T) {
	for name, test := range map[string]struct {
		uptime     time.Duration
		endedEpoch uint32
		expected   wire.OpenOutcome
	}{
		"interrupted":            {time.Second, 0, wire.OpenAccepted},
		"ended":                  {time.Second, 1, wire.OpenFull},
		"after the grace period": {gracePeriod, 0, wire.OpenFull},
	} {
		broadcasts, _ := newObservedTable(100)
		now := broadcasts.startedAt.Add(test.uptime)
		broadcasts.open(broadcasts.makeRequest("others", 1, 100, now), now)
		returning := broadcasts.makeRequest("shop", 2, 1, now)
		returning.show, returning.stream.endedEpoch = 1, test.endedEpoch
		returning.stream.recordStored(segment.NewSequence(1, 5), 1)
		if outcome := broadcasts.open(returning, now).Outcome; outcome != test.expected {
			t.Errorf("%s: the outcome is %d, expected %d", name, outcome, test.expected)
		}
	}
}
