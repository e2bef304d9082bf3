package edge_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/wire"
)

type discardingSink struct{}

func (discardingSink) HandleStatus(wire.Status)  {}
func (discardingSink) HandleSegment(*live.Entry) {}

// requireReservations makes the test answer the reservations of the returned stream.
func (c *testCore) requireReservations(stream string) *live.Stream {
	c.needsReservations, c.Table.Now = true, func() time.Time { return c.now }
	return c.Table.Acquire(stream)
}

func TestOnlyAdmittedViewersAddRenditionsAtAFullParent(t *testing.T) {
	c := newTestCore(t)
	carried := c.requireReservations("carried")
	c.Table.Subscribe("carried", live.Lease{}, discardingSink{}).Request(0, 0)
	carried.RefuseReservations(c.now)
	c.requireReservations("other").RefuseReservations(c.now)
	for _, test := range []struct {
		stream, rendition string
		isAdmitted        bool
	}{{"carried", "low", true}, {"carried", "high", false}, {"other", "low", false}} {
		v, outcome := c.join(wire.WatchRequest{Stream: test.stream, Rendition: test.rendition, Pinned: true})
		if (v != nil) != test.isAdmitted || v == nil && outcome.Refusal.Code != wire.CodeQueued {
			t.Errorf("%+v: got %+v", test, outcome)
		}
	}
	lowered, _ := c.join(wire.WatchRequest{Stream: "carried", Rendition: "high", AcceptLower: true, Pinned: true})
	if c.UpgradeViewers(); lowered == nil || lowered.rendition != 0 {
		t.Fatalf("a viewer that accepts a lower rendition is %+v, expected rendition 0", lowered)
	}
	move := c.newResume("other", "high")
	if v, _ := c.join(move); v == nil {
		t.Error("a resume was refused")
	}
	move = c.newResume("other", "high")
	if move.Handoff = wire.HandoffRebalance; c.Decide(&edge.Join{Request: &move}, liveStatus).Acceptance != nil {
		t.Error("a move for balance was admitted")
	}
	for range 10 * time.Second / admission.TickInterval {
		c.now = c.now.Add(admission.TickInterval)
		c.Admission.Tick(c.now, &c.evidence)
	}
	if c.UpgradeViewers(); lowered.rendition != 0 {
		t.Error("the lowered viewer was upgraded before the parent's answer")
	}
	carried.GrantReservation(1, c.now)
	if c.UpgradeViewers(); lowered.rendition != 1 {
		t.Error("the lowered viewer was not upgraded once the parent had capacity")
	}
}

func TestRelayThatAloneIsCutOffQueuesNobody(t *testing.T) {
	for isIsolatedAlone, expected := range map[bool]string{false: wire.CodeQueued, true: wire.CodeUnavailable} {
		c := newTestCore(t)
		c.mustQueue, c.isIsolated = true, isIsolatedAlone
		if _, outcome := c.join(wire.WatchRequest{Stream: "shop"}); outcome.Refusal == nil || outcome.Refusal.Code != expected {
			t.Errorf("IsIsolatedAlone = %t: got %+v, expected code %s", isIsolatedAlone, outcome.Refusal, expected)
		}
	}
}

func TestNewcomersAndMovesWaitOnceForAReservation(t *testing.T) {
	for _, handoff := range []wire.HandoffReason{"", wire.HandoffRebalance} {
		for _, isGranted := range []bool{false, true} {
			c := newTestCore(t)
			stream, request := c.requireReservations("sale"), wire.WatchRequest{Stream: "sale", Pinned: true}
			if handoff != "" {
				request = c.newResume("sale", "high")
				request.Handoff = handoff
			}
			join := &edge.Join{Request: &request}
			if outcome := c.Decide(join, liveStatus); outcome != (edge.Outcome{}) {
				t.Fatalf("handoff %q: outcome = %+v before the answer, expected none", handoff, outcome)
			}
			if isGranted {
				stream.GrantReservation(1, c.now)
			}
			outcome := c.Decide(join, liveStatus)
			if (outcome.Acceptance != nil) != isGranted || (outcome.Refusal != nil) == isGranted {
				t.Errorf("handoff %q, isGranted = %v: outcome = %+v", handoff, isGranted, outcome)
			}
		}
	}
}

func TestNextReservationCountsTheViewersThatWereRefused(t *testing.T) {
	const viewerCount = 20
	c := newTestCore(t)
	stream := c.requireReservations("sale")
	stream.RefuseReservations(c.now)
	for range viewerCount {
		if v, _ := c.join(wire.WatchRequest{Stream: "sale", Pinned: true}); v != nil {
			t.Fatal("a newcomer was admitted after a refusal")
		}
	}
	if count := stream.TakeDemand(c.now, live.Linger{}).Reservation.ViewerCount; count != viewerCount {
		t.Errorf("ViewerCount = %d, expected %d", count, viewerCount)
	}
}

func TestFullParentIsAskedForTheStatus(t *testing.T) {
	c := newTestCore(t)
	c.requireReservations("ended").RefuseReservations(c.now)
	if outcome := c.Decide(&edge.Join{Request: &wire.WatchRequest{Stream: "ended", Pinned: true}}, wire.Status{}); outcome != (edge.Outcome{}) {
		t.Errorf("outcome = %+v with a pending status, expected a subscription", outcome)
	}
}

func TestResumeNeedsAReservationOnlyWhileTheSiteLinkIsLimited(t *testing.T) {
	for _, isSiteLimited := range []bool{false, true} {
		c := newTestCore(t)
		c.isSiteLimited = isSiteLimited
		c.requireReservations("tail").RefuseReservations(c.now)
		if v, outcome := c.join(c.newResume("tail", "high")); (v == nil) != isSiteLimited {
			t.Errorf("isSiteLimited = %v: outcome = %+v", isSiteLimited, outcome)
		}
	}
}
