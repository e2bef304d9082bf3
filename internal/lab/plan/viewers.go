package plan

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

// uncleanExitTimeout is how long a relay takes to notice a viewer that vanished.
const uncleanExitTimeout = 8 * time.Second

// countViewer adds (sign 1) or removes (sign -1) c from the counters.
func (sim *simulation) countViewer(c *client, sign int) {
	if c.state == departed {
		return
	}
	sim.counters.demand += sign
	if c.state == waiting {
		sim.counters.queued += sign
		return
	}
	sim.counters.admitted += sign
	sim.counters.admittedKbps += float64(sign) * sim.scenario.Renditions[c.rendition].Kbps
	if c.isLowered() {
		sim.counters.lowered += sign
	}
}

func (sim *simulation) getReservation(c *client) admission.Reservation {
	return admission.Reservation{Cost: sim.viewerCosts[c.rendition], RequestedCost: sim.viewerCosts[c.plan.Rendition]}
}

func (sim *simulation) startArrivedViewers() {
	for viewers := sim.demand.Viewers; sim.nextViewerIndex < len(viewers) && viewers[sim.nextViewerIndex].Arrival <= sim.now; sim.nextViewerIndex++ {
		sim.startViewer(&viewers[sim.nextViewerIndex])
	}
}

// startViewer starts a session for planned, and its replacement if its channel ends early.
func (sim *simulation) startViewer(planned *demand.Viewer) {
	if planned.Departure <= sim.now {
		return
	}
	resolved, ok := sim.demand.Resolve(*planned, sim.now, func(id int) bool { return sim.streams[id].onAir })
	if !ok || resolved.Departure <= sim.now {
		sim.scheduleAt(sim.now+redialDelay, func() { sim.startViewer(planned) })
		return
	}
	c := &client{plan: planned, stream: resolved.Channel, arrivedAt: sim.now}
	sim.statistics.viewerCount++
	sim.countArrival(sim.statistics.arrivals, c)
	sim.countViewer(c, 1)
	sim.scheduleAt(resolved.Departure, func() {
		sim.changeState(c, departed, c.rendition)
		if planned.UncleanExit {
			sim.scheduleAt(sim.now+uncleanExitTimeout, func() { sim.releaseClient(c) })
		} else {
			sim.releaseClient(c)
		}
		sim.startViewer(planned)
	})
	sim.joinViewer(c)
}

// joinViewer makes one attempt for the waiting viewer c and schedules the next.
func (sim *simulation) joinViewer(c *client) {
	if c.state != waiting || (c.plan.GiveUpAfter > 0 && sim.now-c.arrivedAt > c.plan.GiveUpAfter) {
		return
	}
	decision := sim.tryEntries(c, sim.scenario.Viewers.PinToEntry)
	if decision.Action == admission.Admit {
		return
	}
	if !c.refused {
		c.refused, sim.refusedViewers = true, append(sim.refusedViewers, c)
	}
	if c.plan.IgnoreHint {
		decision.RetryAfter = scenario.Seconds(sim.scenario.Viewers.IgnoreHint.RetryS)
	}
	sim.scheduleAt(sim.now+max(decision.RetryAfter, tickInterval), func() { sim.joinViewer(c) })
}

func (sim *simulation) askForViewer(c *client, r *relay, identity admission.Client) admission.Decision {
	request := admission.ViewerRequest{
		Client: identity, Stream: sim.streams[c.stream].name,
		Requested: int(c.plan.Rendition), Current: int(c.rendition), AcceptLower: c.plan.AcceptLower,
	}
	if !identity.Resume {
		sim.statistics.requestCount++
	}
	if r.routes[c.stream] != nil {
		request.Costs = sim.viewerCosts
	}
	decision := r.admission.AdmitViewer(sim.getTime(), &request)
	if decision.Action == admission.Subscribe {
		request.Costs, request.IsRepeated = sim.viewerCosts, true
		decision = r.admission.AdmitViewer(sim.getTime(), &request)
	}
	return decision
}

// listWaits returns the wait of every viewer that was refused, and how many of them were never served.
func (sim *simulation) listWaits() (waits []time.Duration, neverServedCount int) {
	for _, c := range sim.refusedViewers {
		endedAt := c.waitEndedAt
		if endedAt == 0 {
			endedAt = sim.now
		}
		waits = append(waits, endedAt-c.arrivedAt)
		if !c.served {
			neverServedCount++
		}
	}
	return waits, neverServedCount
}
