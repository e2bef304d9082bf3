package deterministic

import (
	"cmp"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// rejoinDelay is how long a client whose broadcast ended early waits to start again.
	rejoinDelay = time.Second
	// requestOverhead is the size of an HTTP request besides its target.
	requestOverhead = 80
)

// client is what a viewer and a broadcaster share. Each session has its own process.
type client struct {
	party
	sim     *simulation
	id      int64
	host    *model.Host
	process *model.Process
	timer   *model.Timer
	effects faultEffects
	// pathRate is that of the client's path class, in bytes per second; 0 is unlimited.
	pathRate float64
}

func (sim *simulation) initializeClient(c *client, tier scenario.Tier, id int64, regionIndex int) {
	c.sim, c.id, c.party = sim, id, party{tier: tier, clientID: id, region: sim.scenario.Topology.Edges.PerRegion[regionIndex].Name}
	c.host = sim.newHost(&c.party, sim.options.Conditions.MaxClientDelay, sim.options.Conditions.ClientLossRate)
}

// applyPath puts the client behind the path class of its tier with the given index.
func (c *client) applyPath(classIndex int) {
	class := c.sim.scenario.GetPathClass(c.tier, classIndex)
	minDelay, jitter := class.GetOneWayDelays()
	c.host.Delay += minDelay
	c.host.Jitter += jitter
	c.host.PacketLossRate = class.LossPercent / 100
	if c.pathRate = c.sim.convertMbps(class.Mbps); c.pathRate > 0 {
		c.host.Ingress.Rate, c.host.Egress.Rate = c.pathRate, c.pathRate
		c.host.Ingress.QueueLimit = scenario.PathQueueTime
	}
}

// measureConnect calls report with the duration of a new socket's TCP handshake, if the scenario has paths and the
// peer is reachable.
func (c *client) measureConnect(socket *model.Socket, report func(time.Duration)) {
	host, peer := c.process.Host, socket.GetPeerHost()
	if c.sim.scenario.Paths != nil && host.CanReach(peer) && peer.CanReach(host) {
		roundTrip := 2 * host.GetDelay(peer)
		c.process.After(roundTrip, func() { report(roundTrip) })
	}
}

// limitRate returns the lower of rate and the path's, where 0 is unlimited.
func (c *client) limitRate(rate float64) float64 {
	return min(cmp.Or(rate, c.pathRate), cmp.Or(c.pathRate, rate))
}

func (c *client) trace(format string, arguments ...any) {
	if c.sim.isTracing() {
		c.sim.trace(fmt.Sprintf("%s-%d", c.tier, c.id), format, arguments...)
	}
}

func (sim *simulation) listEntries(entries [demand.EntryCount]int32) []string {
	urls := make([]string, len(entries))
	for index, edge := range entries {
		urls[index] = sim.edges[edge].description.PublicURL
	}
	return urls
}

// listBackupEntries returns the race.Discovered of a client with entries.
func (sim *simulation) listBackupEntries(entries [demand.EntryCount]int32) race.Discovered {
	edge, isFound := demand.SelectBackupEdge(sim.scenario, entries)
	if !isFound {
		return nil
	}
	return func() []string { return []string{sim.edges[edge].description.PublicURL} }
}

// requestIngest opens a connection with a broadcaster's request.
func (c *client) requestIngest(url, target string, headers *wire.IngestRequest, receiver model.Receiver) *model.Socket {
	relay, roundTripCount := c.sim.nodesByName[url], 1
	if c.sim.scenario.Topology.TLS != nil {
		roundTripCount++
	}
	socket := c.process.Dial(relay.host, roundTripCount, receiver)
	socket.Send(&ingestRequest{url == relay.description.ResumeURL, target, headers}, requestOverhead+len(target))
	return socket
}

// GetNow implements recording.Environment.
func (sim *simulation) GetNow() time.Duration { return sim.Now() }

// ConvertWallTime implements recording.Environment. Clients' clocks are exact.
func (sim *simulation) ConvertWallTime(wallTime time.Time) time.Duration {
	return wallTime.Sub(model.Epoch)
}

// IdentifyRelay implements recording.Environment.
func (sim *simulation) IdentifyRelay(url string) string { return sim.nodesByName[url].getName() }
