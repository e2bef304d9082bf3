package plan

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

const (
	// redialDelay is how long a client waits after it has found no relay that is up.
	redialDelay = 500 * time.Millisecond
	// resumeTimeout is the part of the 4 s that a client has for resuming.
	resumeTimeout = 2 * time.Second
)

type clientState uint8

const (
	// waiting clients count as demand and hold no reservation.
	waiting clientState = iota
	admitted
	// departed viewers may still hold a reservation, after an unclean exit.
	departed
)

// client is one viewer's or broadcaster's session.
type client struct {
	// plan is nil for a broadcaster.
	plan *demand.Viewer
	// relay holds the reservation, at index of its viewers or broadcasters.
	relay  *relay
	index  int32
	stream int32

	state     clientState
	rendition uint8
	refused   bool
	// arrivedAt is the first attempt; hintedAt is the retry time in the queue ticket.
	arrivedAt, hintedAt time.Duration
	// waitEndedAt is the first admission or the departure, or 0 before both.
	waitEndedAt time.Duration
	served      bool
}

func (c *client) isViewer() bool  { return c.plan != nil }
func (c *client) isLowered() bool { return c.rendition < c.plan.Rendition }

func (r *relay) getClients(c *client) *[]*client {
	if c.isViewer() {
		return &r.viewers
	}
	return &r.broadcasters
}

// changeState keeps the counters in line with the state and rendition of c.
func (sim *simulation) changeState(c *client, state clientState, rendition uint8) {
	count := sim.countBroadcaster
	if c.isViewer() {
		count = sim.countViewer
	}
	count(c, -1)
	c.state, c.rendition = state, rendition
	count(c, 1)
	if state != waiting && c.waitEndedAt == 0 {
		c.waitEndedAt, c.served = max(sim.now, 1), state == admitted
	}
}

// attachClient records the reservation that r has just made for c, and releases its previous one.
func (sim *simulation) attachClient(c *client, r *relay, rendition uint8) {
	sim.releaseClient(c)
	sim.changeState(c, admitted, rendition)
	clients := r.getClients(c)
	c.relay, c.index, *clients = r, int32(len(*clients)), append(*clients, c)
	if c.isViewer() {
		r.countRoute(c, 1)
		if c.isLowered() {
			r.lowered = append(r.lowered, c)
		}
	}
}

// releaseClient frees the reservation of c, if it has one.
func (sim *simulation) releaseClient(c *client) {
	r := c.relay
	if r == nil {
		return
	}
	clients := r.getClients(c)
	last := (*clients)[len(*clients)-1]
	(*clients)[c.index], last.index = last, c.index
	*clients, c.relay = (*clients)[:len(*clients)-1], nil
	if c.isViewer() {
		r.admission.ReleaseViewer(sim.getReservation(c))
		r.countRoute(c, -1)
	} else {
		r.admission.ReleaseBroadcaster(sim.gatewayCost)
	}
}

// followRedirects sends one request of c to r and follows the redirects. It
// attaches c if it is admitted, and returns the last decision.
func (sim *simulation) followRedirects(c *client, r *relay, request admission.Client) admission.Decision {
	for ; r != nil && r.isUp(); request.Hops++ {
		var decision admission.Decision
		if c.isViewer() {
			decision = sim.askForViewer(c, r, request)
		} else {
			decision = r.admission.AdmitBroadcaster(sim.getTime(), request, sim.gatewayCost)
		}
		if decision.Action == admission.Admit {
			sim.attachClient(c, r, uint8(decision.Rendition))
		}
		if decision.Action != admission.Redirect {
			return decision
		}
		r = sim.relaysByID[decision.URL]
	}
	return admission.Decision{Action: admission.Decline, RetryAfter: redialDelay}
}

func (sim *simulation) getEntries(c *client) [demand.EntryCount]int32 {
	if c.isViewer() {
		return c.plan.Entries
	}
	return sim.demand.Broadcasters[c.stream].Entries
}

// tryEntries asks for admission as a newcomer, at one entry after another while they decline.
func (sim *simulation) tryEntries(c *client, pinned bool) (decision admission.Decision) {
	request := admission.Client{Pinned: pinned, Early: max(c.hintedAt-sim.now, 0)}
	if c.refused {
		request.Waited = sim.now - c.arrivedAt
	}
	for _, entry := range sim.getEntries(c) {
		if decision = sim.followRedirects(c, sim.relays[entry], request); decision.Action != admission.Decline {
			break
		}
	}
	if decision.Action == admission.Queue {
		c.hintedAt = sim.now + decision.RetryAfter
	}
	return decision
}

// resumeClient reattaches c after its relay has failed. It retries until deadline
// while relays are down or decline. If it is queued or runs out of time, it is
// dropped and waits like a newcomer.
func (sim *simulation) resumeClient(c *client, fallbacks []string, deadline time.Duration) {
	if c.state != admitted {
		return
	}
	action := admission.Decline
	for index := 0; index < len(fallbacks) && action == admission.Decline; index++ {
		action = sim.followRedirects(c, sim.relaysByID[fallbacks[index]], admission.Client{Resume: true}).Action
	}
	if action == admission.Admit {
		return
	}
	if action == admission.Decline && sim.now < deadline {
		// The client falls back on its entries, which may all be down too.
		for _, entry := range sim.getEntries(c) {
			fallbacks = append(fallbacks, sim.relays[entry].node.ID)
		}
		sim.scheduleAt(sim.now+redialDelay, func() { sim.resumeClient(c, fallbacks, deadline) })
		return
	}
	sim.statistics.droppedCount++
	sim.changeState(c, waiting, c.rendition)
	if c.isViewer() {
		sim.joinViewer(c)
	} else {
		sim.joinBroadcaster(c)
	}
}
