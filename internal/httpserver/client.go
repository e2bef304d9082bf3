package httpserver

import (
	"cmp"
	"net/http"
	"net/netip"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

const (
	// minRetryInterval is the least time from a refusal with a hint to the next answer on its connection.
	minRetryInterval = 250 * time.Millisecond
	// maxRefusalTime bounds the CPU time that one refusal counts for. A longer one waited for another node.
	maxRefusalTime = time.Millisecond
)

// client is the delivery.Handler of one connection. Its accept and its handshake pay for its first request. Every later
// one waits for the budget as a connection does, unless it is of a running session. Its worker's lock guards it.
type client struct {
	server *PublicServer
	peer   netip.Addr
	port   Port

	hasRequested bool
	workStart    time.Time // since when its latest request has run
	cost         Cost      // of the connection, until its first refusal
	retryAt      time.Time // before which no request without a session is answered
}

// ServeExchange implements delivery.Handler.
func (c *client) ServeExchange(x *delivery.Exchange) {
	s := c.server
	isFirst := !c.hasRequested
	c.hasRequested = true
	if s.options.ServeSession != nil && s.options.ServeSession(x) {
		return
	}
	if isFirst {
		c.serveRequest(x)
		return
	}
	r := &request{client: c, exchange: x, class: s.classifyRequest(x.Target, intake.Retry)}
	switch delay := time.Until(c.retryAt); {
	case delay > 0 && r.class != intake.Resume:
		time.AfterFunc(delay, r.submit)
	case s.dispatcher.isIdle():
		c.workStart = time.Now()
		c.serveRequest(x)
	default:
		r.submit()
	}
}

// ListObjects implements delivery.ObjectLister.
func (c *client) ListObjects(list *prefetch.List) { prefetch.AddObject(list, c) }

// classifyRequest returns the class of a request for target, which is otherwise if nothing is known of it.
func (s *PublicServer) classifyRequest(target string, otherwise intake.Class) intake.Class {
	return intake.ClassifyRequest(target, otherwise, s.options.HasSession, s.options.IsUnknown)
}

func (c *client) serveRequest(x *delivery.Exchange) {
	s := c.server
	switch {
	case !s.limiter.allowAddress(c.peer, time.Since(s.limiter.start)):
		x.Respond(s.overRateResponse, delivery.ClassControl)
	case c.port == ResumePort && !s.options.HasSession(x.Target):
		s.misuse.allowAddress(c.peer, time.Since(s.misuse.start))
		response := delivery.NewRedirect(s.options.EntryURL + x.Target)
		response.IsLast = true
		x.Respond(response, delivery.ClassControl)
	case s.options.Serve == nil || !s.options.Serve(x):
		x.ServeHandler(&s.handler)
	}
}

// chargePage keeps pages within the link's budget. They are sent after live media, and would otherwise pile up on a
// full link.
func (s *PublicServer) chargePage(size int) {
	s.dispatcher.chargePage(budget.GetWireSize(size))
}

// HandleRefusal implements delivery.Handler. It charges the refusal to the budget.
func (c *client) HandleRefusal(_ *delivery.Exchange, response *delivery.Response) {
	s, now := c.server, time.Now()
	reason := cmp.Or(response.RefusalCode, "other")
	if response.Status < http.StatusBadRequest {
		reason = "redirect"
	}
	s.metrics.countRefusal(reason)
	if response.GetRetryAfter() > 0 {
		c.retryAt = now.Add(minRetryInterval)
	}
	cost := Cost{CPUTime: socketTime, WireSize: float64(budget.GetWireSize(response.GetSize()))}
	if workTime := now.Sub(c.workStart); workTime < maxRefusalTime {
		cost.CPUTime += workTime
	}
	s.dispatcher.chargeTask(cost)
	s.dispatcher.recordRefusal(Cost{c.cost.CPUTime + cost.CPUTime, c.cost.WireSize + cost.WireSize})
	c.cost = Cost{}
}

// socketTime estimates the CPU time of reading a request and writing a short response, which a worker does in batches.
const socketTime = 15 * time.Microsecond

// request is a task that answers a later request of a connection.
type request struct {
	client   *client
	exchange *delivery.Exchange
	class    intake.Class
}

func (r *request) submit() { r.client.server.dispatcher.submit(r) }

func (r *request) getClass() intake.Class { return r.class }

func (r *request) run() {
	r.exchange.GetWorker().Do(func() {
		r.exchange.RunDeferred(func() {
			r.client.workStart = time.Now()
			r.client.serveRequest(r.exchange)
		})
	})
}

func (r *request) drop(reason closeReason) {
	r.client.server.metrics.countClose(reason)
	r.exchange.GetWorker().Post(r.exchange.Abort)
}
