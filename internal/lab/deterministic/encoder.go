package deterministic

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// encoderPollInterval is how soon a stock encoder's publisher follows the state of its relay's process.
	encoderPollInterval = 20 * time.Millisecond
	// encoderMoveDelay after a drain begins, the seller points the encoder at another relay. The drain waits for that.
	encoderMoveDelay = 3 * time.Second
)

// stockEncoder is an RTMP or fMP4 encoder at an owned relay. The relay runs its publisher, whose bytes leave by that
// relay's link whichever gateway takes them. The encoder's own connection and its packaging are not modelled.
type stockEncoder struct {
	relay *relayProcess
	entry *ledger.Entry

	// seenFaultCount of simulation.faultEvents have been examined.
	seenFaultCount int
	drainTime      time.Duration
	isPaused       bool
}

// usesStockEncoder keeps the named channels native, so that faults on broadcasters have a target.
func (sim *simulation) usesStockEncoder(planned *demand.Broadcaster) bool {
	const resolution = 1000
	draw := float64(topology.MixHash(uint64(sim.scenario.Seed)<<32^uint64(planned.ID))%resolution) / resolution
	return planned.ID >= len(sim.scenario.Channels) && draw < sim.options.Conditions.StockEncoderShare
}

// connectEncoder returns an encoder at the first healthy one of planned's entries that admits it, or nil.
func (sim *simulation) connectEncoder(planned *demand.Broadcaster) *stockEncoder {
	for _, edgeIndex := range planned.Entries {
		n := sim.edges[edgeIndex]
		if !n.isUp() || n.isDraining || sim.hasFault(n) {
			continue
		}
		if entry := n.relay.Admission.AdmitEncoder(n.process.Now(), planned.Name); entry != nil {
			return &stockEncoder{relay: n.relay, entry: entry, seenFaultCount: len(sim.faultEvents)}
		}
	}
	return nil
}

func (sim *simulation) hasFault(n *node) bool {
	for _, event := range sim.faultEvents {
		if event.Node == n.getName() && event.End == 0 {
			return true
		}
	}
	return false
}

// startPublisher returns the process in which b runs at the encoder's relay.
func (e *stockEncoder) startPublisher(b *broadcaster) *model.Process {
	sim, process := b.sim, e.relay.host.StartGuest()
	b.trace("stock encoder connected relay=%s", e.relay.getName())
	var poll func()
	poll = func() {
		if !process.IsRunning() {
			e.relay.Admission.Release(e.entry)
			return
		}
		e.followRelay(b)
		sim.Schedule(sim.Now()+encoderPollInterval, poll)
	}
	sim.Schedule(sim.Now()+encoderPollInterval, poll)
	return process
}

// followRelay gives the publisher the fate of its relay. A fault of the relay counts as one of the broadcaster.
func (e *stockEncoder) followRelay(b *broadcaster) {
	sim, relay := b.sim, e.relay
	for _, event := range sim.faultEvents[e.seenFaultCount:] {
		if event.Node == relay.getName() {
			b.record.MarkTargeted(event.Start, event.FaultIndex, event.RepetitionIndex)
		}
	}
	e.seenFaultCount = len(sim.faultEvents)
	if relay.isDraining {
		e.drainTime += encoderPollInterval
	}
	switch isPaused := relay.process.IsPaused(); {
	case !relay.process.IsRunning() || e.drainTime >= encoderMoveDelay:
		b.stop()
		sim.scheduleBroadcast(b.planned, sim.Now()+rejoinDelay)
	case isPaused && !e.isPaused:
		b.process.Pause()
		e.isPaused = true
	case !isPaused && e.isPaused:
		b.process.Resume()
		e.isPaused = false
	}
}
