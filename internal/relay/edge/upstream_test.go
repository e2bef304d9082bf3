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

func TestOnlyAdmittedViewersAddRenditionsAtAFullParent(t *testing.T) {
	c := newTestCore(t)
	c.isParentFull = true
	c.Table.Subscribe("carried", live.Lease{}, discardingSink{}).Request(0, 0)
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
	c.isParentFull = false
	for range 10 * time.Second / admission.TickInterval {
		c.now = c.now.Add(admission.TickInterval)
		c.Admission.Tick(c.now, &c.evidence)
	}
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

func TestCrowdAddsItsStreamAtAFullParent(t *testing.T) {
	for name, test := range map[string]struct {
		handoff         wire.HandoffReason
		maxRefusalCount int
	}{"newcomers": {"", 40}, "moves": {wire.HandoffRebalance, 10}} {
		c := newTestCore(t)
		c.isParentFull = true
		isAdmitted := func() bool {
			request := wire.WatchRequest{Stream: "sale", Rendition: "low", Pinned: true}
			if test.handoff != "" {
				request = c.newResume("sale", "low")
				request.Handoff = test.handoff
			}
			return c.Decide(&edge.Join{Request: &request}, liveStatus).Acceptance != nil
		}
		refusalCount := 0
		for refusalCount <= test.maxRefusalCount && !isAdmitted() {
			refusalCount++
		}
		if refusalCount == 0 || refusalCount > test.maxRefusalCount {
			t.Errorf("%s: %d refusals before an admission, expected 1 to %d", name, refusalCount, test.maxRefusalCount)
		}
	}
}

func TestFullParentIsAskedForTheStatus(t *testing.T) {
	c := newTestCore(t)
	c.isParentFull = true
	if outcome := c.Decide(&edge.Join{Request: &wire.WatchRequest{Stream: "ended", Pinned: true}}, wire.Status{}); outcome != (edge.Outcome{}) {
		t.Errorf("outcome = %+v with a pending status, expected a subscription", outcome)
	}
}

func TestCrowdAddsNothingAtAnExhaustedParent(t *testing.T) {
	c := newTestCore(t)
	c.isParentFull, c.isParentExhausted = true, true
	isAdmitted := func() bool {
		return c.Decide(&edge.Join{Request: &wire.WatchRequest{Stream: "sale", Rendition: "low", Pinned: true}}, liveStatus).Acceptance != nil
	}
	for refusalCount := range 100 {
		if isAdmitted() {
			t.Fatalf("a newcomer was admitted after %d refusals, expected no admission", refusalCount)
		}
	}
	if c.isParentExhausted = false; !isAdmitted() {
		t.Error("a newcomer was refused at a parent that is only full, expected an admission")
	}
}
