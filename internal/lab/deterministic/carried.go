package deterministic

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	invariantLedger = "ledger_matches_what_is_carried"

	// Within ledgerWindowS seconds, a relay has noticed every client that has gone.
	ledgerWindowS = 20
	// A viewer that got a segment on time within carriedTime is being carried.
	carriedTime = 2 * time.Second
)

// ledgerSample compares a relay's ledger with what its clients see, in one second.
type ledgerSample struct {
	reservedRate, carriedRate float64 // for viewers; carriedRate is their payload
	entryCount, clientCount   int     // of viewers
}

// checkLedgers fails a relay that carries more than it has reserved throughout ledgerWindowS, or that has more entries
// than clients throughout it.
func (sim *simulation) checkLedgers() {
	samples := sim.sampleClients()
	histories := map[*relayProcess][]ledgerSample{}
	for _, n := range sim.nodes {
		if n.relay == nil || !n.isUp() || len(n.effects) > 0 {
			continue
		}
		sample, viewers := samples[n], n.relay.admission.GetTotal(ledger.KindViewer, ledger.KindHLS)
		sample.reservedRate, sample.entryCount = viewers.Rate, viewers.Count
		history := append(sim.invariants.ledgerSamples[n.relay], sample)
		histories[n.relay] = history[max(len(history)-ledgerWindowS, 0):]
		if len(history) >= ledgerWindowS {
			sim.checkLedger(n, histories[n.relay])
		}
	}
	sim.invariants.ledgerSamples = histories
}

func (sim *simulation) checkLedger(n *node, history []ledgerSample) {
	minUnreserved, minEntryCount, maxClientCount := math.Inf(1), math.MaxInt, 0
	for _, sample := range history {
		minUnreserved = min(minUnreserved, sample.carriedRate-sample.reservedRate)
		minEntryCount = min(minEntryCount, sample.entryCount)
		maxClientCount = max(maxClientCount, sample.clientCount)
	}
	if minUnreserved > 0 {
		sim.addBreach(invariantLedger, "%s has carried at least %.0f bytes/s more than it has reserved for %d s",
			n.getName(), minUnreserved, ledgerWindowS)
	}
	if minEntryCount > maxClientCount {
		sim.addBreach(invariantLedger, "%s has had entries for at least %d viewers for %d s, and at most %d viewers",
			n.getName(), minEntryCount, ledgerWindowS, maxClientCount)
	}
}

// sampleClients sets the carriedRate and clientCount of each relay.
func (sim *simulation) sampleClients() map[*node]ledgerSample {
	samples := map[*node]ledgerSample{}
	for _, v := range sim.viewers {
		for _, n := range v.listRelays() {
			sample := samples[n]
			sample.clientCount++
			if n == v.relay && v.IsAdmitted && sim.Now()-v.servedAt < carriedTime {
				sample.carriedRate += float64(sim.scenario.GetSegmentBytes(v.rendition))
			}
			samples[n] = sample
		}
	}
	return samples
}

// listRelays returns the relay of each exchange that the viewer has open.
func (v *viewer) listRelays() (relays []*node) {
	for _, c := range v.connections {
		if c.exchange != nil {
			relays = append(relays, v.sim.nodesByName[c.relay])
		}
	}
	return relays
}
