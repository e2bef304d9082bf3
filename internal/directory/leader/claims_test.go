package leader_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestConcurrentTakeoversShareTheHeadroom(t *testing.T) {
	f := newFleet(4)
	f.report = topology.Report{Free: 1000, ReserveFree: 1000, Streams: []topology.StreamReport{{Stream: "a", Viewers: 10}, {Stream: "b", Viewers: 10}, {Stream: "c", Viewers: 10}}}
	f.runFor(time.Second, f.ids)
	for index, step := range []struct {
		stream   string
		delay    time.Duration
		expected uint64
	}{{"a", 0, 400}, {"a", 0, 400}, {"b", 0, 200}, {"c", 0, 100}, {"c", 5 * time.Second, 400}} {
		grant := auth.Grant{Stream: step.stream, Epoch: 2}
		f.tracker.FillGrant(f.state, &grant, time.Minute+step.delay)
		f.tracker.ClaimHeadroom(grant, time.Minute+step.delay)
		if grant.ViewerBitrate != step.expected {
			t.Errorf("grant %d has a headroom of %d bit/s, expected %d", index, grant.ViewerBitrate, step.expected)
		}
	}
}

func TestNewLeaderGrantsNoHeadroomBeforeTheRelaysReport(t *testing.T) {
	f := newFleet(4)
	f.runFor(time.Second, f.ids)
	f.tracker = leader.NewTracker(rand.New(rand.NewPCG(1, 1)))
	grant := auth.Grant{Stream: "shop", Epoch: 2}
	if f.tracker.FillGrant(f.state, &grant, 0); grant.ViewerBitrate != 1 {
		t.Errorf("headroom = %d bit/s, expected 1", grant.ViewerBitrate)
	}
}
