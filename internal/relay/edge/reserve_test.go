package edge_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// reserveFreeCapacity leaves only the failover reserve free.
func (c *testCore) reserveFreeCapacity() {
	c.Admission.Open(c.now, "other", ledger.Cost{Kind: ledger.KindViewer, Rate: c.Admission.GetFree(ledger.PriorityNewcomer)})
}

func TestResumeGetsAHigherRenditionOnlyOutsideTheReserve(t *testing.T) {
	for _, test := range []struct {
		parameters string
		isFull     bool
		expected   int
	}{{"&current=0", false, 1}, {"&current=0", true, 0}, {"&current=1", true, 1}, {"", true, 1}} {
		c := newTestCore(t)
		viewer, _ := c.join(c.newResume("star", "low"))
		viewer.Release(fanout.CloseByPeer)
		if test.isFull {
			c.reserveFreeCapacity()
		}
		request, _ := wire.ParseWatchTarget("/v1/streams/star/live?rendition=high&pin=1&ticket=" + viewer.records[0].Ticket + test.parameters)
		request, _ = wire.ParseWatchTarget(request.FormatTarget()) // as in a redirect
		if resumed, outcome := c.join(request); resumed == nil || resumed.rendition != test.expected {
			t.Errorf("%+v: acceptance = %+v", test, outcome.Acceptance)
		}
	}
}

func TestCapacityOfUnreachableViewerIsWithheldFromNewcomers(t *testing.T) {
	for reason, expected := range map[fanout.CloseReason]time.Duration{fanout.CloseByPeer: 0, fanout.CloseUnreachable: 8 * time.Second} {
		c := newTestCore(t)
		viewers, start := c.joinMany("star", 2), c.now
		c.reserveFreeCapacity()
		for _, viewer := range viewers {
			viewer.Release(reason)
		}
		for c.now.Sub(start) < time.Minute {
			if newcomer, _ := c.join(wire.WatchRequest{Stream: c.now.Format("shop-05"), Pinned: true}); newcomer != nil {
				break
			}
			c.now = c.now.Add(admission.TickInterval)
			c.Admission.Tick(c.now, &c.evidence)
		}
		if delay := c.now.Sub(start); delay != expected {
			t.Errorf("after a close with reason %s a newcomer waited %v, expected %v", reason, delay, expected)
		}
	}
}

// shortUpstream queues every viewer.
type shortUpstream struct{ edge.Upstream }

func (shortUpstream) MustQueue(string, bool) bool { return true }

func TestUpstreamShortageContinuesTheEstimatedWait(t *testing.T) {
	c := newTestCore(t)
	c.reserveFreeCapacity()
	request := wire.WatchRequest{Stream: "star", Pinned: true}
	for index, upstream := range []edge.Upstream{c, shortUpstream{c}, c} {
		c.Upstream = upstream
		_, outcome := c.join(request)
		if estimate := outcome.Refusal.EstimatedWaitMillis; estimate < 50_000 || estimate > 60_000 {
			t.Errorf("refusal %d estimates %d ms, expected 50,000 to 60,000", index, estimate)
		}
		request.Ticket, c.now = outcome.Refusal.Ticket, c.now.Add(2*time.Second)
	}
}

func TestQueuedResumeOutlastsItsFirstTicket(t *testing.T) {
	c := newTestCore(t)
	request := c.newResume("star", "high")
	c.Upstream = shortUpstream{c}
	for range 20 {
		_, outcome := c.join(request)
		request.Ticket, c.now = outcome.Refusal.Ticket, c.now.Add(time.Minute)
	}
	ticket, err := c.Keys.VerifyTicket(request.Ticket, "star", c.now)
	if err != nil || ticket.Kind != auth.TicketResume || c.now.Sub(ticket.NotBefore) > auth.TicketLifetime {
		t.Errorf("after 20 minutes the ticket is %+v with error %v, expected a recent resume ticket", ticket, err)
	}
}

func TestUnknownStreamKeepsThePositionInTheQueue(t *testing.T) {
	c := newTestCore(t)
	request := wire.WatchRequest{Stream: "star", Token: "token", Ticket: c.Keys.SignTicket(auth.NewQueueTicket(c.now, time.Minute, 0), "star")}
	c.now = c.now.Add(time.Second)
	refusal := c.Decide(&edge.Join{Request: &request}, wire.Status{State: wire.StateUnknown}).Refusal
	if ticket, err := c.Keys.VerifyTicket(refusal.Ticket, "star", c.now); err != nil || ticket.Waited != time.Minute {
		t.Errorf("the ticket has waited %v with error %v, expected 1m0s", ticket.Waited, err)
	}
}
