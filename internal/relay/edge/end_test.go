package edge_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestResumeJustBeforeTheEndIsAdmitted(t *testing.T) {
	ended := wire.Status{State: wire.StateEnded, Broadcast: liveStatus.Broadcast, LastSequence: 2<<32 | 19}
	for missingCount, isAdmitted := range map[segment.Sequence]bool{0: false, 1: true, 10: false} {
		c := newTestCore(t)
		c.Table.Acquire("star").SetStatus(ended)
		request := c.newResume("star", "low")
		request.After = ended.LastSequence - missingCount
		if outcome := c.Decide(&edge.Join{Request: &request}, ended); (outcome.Acceptance != nil) != isAdmitted {
			t.Errorf("a resume that lacks %d segments got refusal %v", missingCount, outcome.Refusal)
		}
	}
}

func TestResumeDoesNotEnterTheNextShow(t *testing.T) {
	for _, after := range []segment.Sequence{0, 2<<32 | 5, 4 << 32} {
		for show, isEnded := range map[uint32]bool{2: false, 3: true} {
			c := newTestCore(t)
			v, _ := c.join(c.newResume("star", "low"))
			later := liveStatus
			later.Broadcast.Epoch, later.Show = 4, show
			request := wire.WatchRequest{Stream: "star", Ticket: v.records[0].Ticket, After: after, Pinned: true}
			refusal := c.Decide(&edge.Join{Request: &request}, later).Refusal
			if (refusal != nil) != isEnded || isEnded && (refusal.Code != wire.CodeEnded || (refusal.Gap != nil) != (after.Epoch() == 2)) {
				t.Errorf("a ticket of epoch 2 with cursor %v got refusal %+v in show %d", after, refusal, show)
			}
		}
	}
}

func TestResumeIsAdmittedToItsEndedShowWhileTheNextIsOnAir(t *testing.T) {
	ended := wire.Status{State: wire.StateEnded, Broadcast: liveStatus.Broadcast, LastSequence: 2<<32 | 19}
	later := liveStatus
	later.Broadcast.Epoch, later.Show = 3, 3
	for _, test := range []struct {
		missingCount segment.Sequence
		handoff      wire.HandoffReason
		isAdmitted   bool
	}{{1, "", true}, {0, "", false}, {0, wire.HandoffUpstreamLost, true}} {
		c := newTestCore(t)
		c.Table.Acquire("star").RecordEndedShow(ended)
		request := c.newResume("star", "low")
		request.After, request.Handoff = ended.LastSequence-test.missingCount, test.handoff
		outcome := c.Decide(&edge.Join{Request: &request}, later)
		if acceptance := outcome.Acceptance; (acceptance != nil) != test.isAdmitted || test.isAdmitted && acceptance.Broadcast.Epoch != 2 {
			t.Errorf("%+v got acceptance %+v and refusal %v", test, acceptance, outcome.Refusal)
		}
	}
}

// A ticket has only the low 16 bits of its epoch, and a restore of the directory raises the epoch by over 100,000.
func TestResumeAtALaggingRelayIsNotEndedAfterTheEpochHasJumped(t *testing.T) {
	for _, jump := range []uint32{1, 100_000, 120_000, 135_000, 160_000} {
		for _, state := range []wire.StreamState{wire.StateLive, wire.StateEnded} {
			lagging := liveStatus
			lagging.State, lagging.Broadcast.Epoch, lagging.Show = state, 100_002, 100_002
			laterEpoch := lagging.Broadcast.Epoch + jump
			ticketAges := map[segment.Sequence]time.Duration{0: 0, segment.NewSequence(laterEpoch, 5): time.Minute}
			for after, age := range ticketAges {
				c := newTestCore(t)
				issuedAt := c.Table.Now().Add(-age)
				ticket := auth.Ticket{Kind: auth.TicketResume, NotBefore: issuedAt, Epoch: uint16(laterEpoch)}
				request := wire.WatchRequest{Stream: "star", After: after, Pinned: true}
				request.Ticket = c.Keys.SignTicket(ticket, "star")
				refusal := c.Decide(&edge.Join{Request: &request}, lagging).Refusal
				if refusal != nil && refusal.Code != wire.CodeUnavailable {
					t.Errorf("jump %d, state %v, cursor %v: got refusal %+v, expected none or a retry",
						jump, state, after, refusal)
				}
			}
		}
	}
}

func TestResumeWithoutACursorDoesNotEnterTheShowAfterAJump(t *testing.T) {
	ended := wire.Status{State: wire.StateEnded, Broadcast: liveStatus.Broadcast, LastSequence: 2<<32 | 19}
	later := liveStatus
	later.Broadcast.Epoch, later.Show = 100_003, 3
	c := newTestCore(t)
	v, _ := c.join(c.newResume("star", "low"))
	c.Table.Acquire("star").RecordEndedShow(ended)
	request := wire.WatchRequest{Stream: "star", Ticket: v.records[0].Ticket, Pinned: true}
	refusal := c.Decide(&edge.Join{Request: &request}, later).Refusal
	if refusal == nil || refusal.Code != wire.CodeEnded {
		t.Errorf("got refusal %+v, expected the end", refusal)
	}
}
