package replica

import (
	"context"
	"time"
)

// witnessTimeout bounds the search for a StopRecord.Witness.
const witnessTimeout = 300 * time.Millisecond

// StopRecord is the last write of a caught-up process in a group of three. A disk that has it holds every promise of
// that process. The witness can confirm that no later process has made any, since each needs its answer to pass the
// gate: as one of all peers, or as the witness of this record. That holds for one peer only, and in no larger group.
type StopRecord struct {
	Incarnations [MaxReplicas]uint64
	Witness      uint8
}

// MakeStopRecord returns what to persist after the last Flush, or nil if the next process needs every peer anyway.
func (c *Core) MakeStopRecord(witness uint8) *StopRecord {
	g := &c.gate
	if g.replicaCount != 3 || g.phase != PhaseCaughtUp || witness == 0 || g.sharedIncarnations[witness-1] != g.getPair(g.incarnations, witness) {
		return nil
	}
	return &StopRecord{Incarnations: g.incarnations, Witness: witness}
}

// RecordStop lets the next process on this disk rejoin while one peer is down. Call it after Run has returned nil.
func (n *Node) RecordStop(transport *Transport) {
	ctx, cancel := context.WithTimeout(context.Background(), witnessTimeout)
	defer cancel()
	if record := n.core.MakeStopRecord(transport.findReachablePeer(ctx, n.core.config.ID)); record != nil {
		if err := n.host.Persist(Update{Stop: record}); err != nil {
			n.core.config.Logger.Warn("cannot record the stop; the next start needs every replica", "error", err)
		}
	}
}

// getPair returns the entries of vector for this replica and for peer.
func (g *gate) getPair(vector [MaxReplicas]uint64, peer uint8) [2]uint64 {
	return [2]uint64{vector[g.id-1], vector[peer-1]}
}

// isDiskWitnessed reports whether the witness of the stop has answered this round, from the process that it had then.
// During discovery, that process must know of no later one of this replica.
func (g *gate) isDiskWitnessed() bool {
	if g.stop == nil || !g.hasValidAnswer(int(g.stop.Witness-1)) {
		return false
	}
	answer := g.answers[g.stop.Witness-1]
	known, recorded := g.getPair(answer.Incarnations, g.stop.Witness), g.getPair(g.stop.Incarnations, g.stop.Witness)
	return answer.CaughtUp && known[1] == recorded[1] && (g.phase != PhaseDiscovering || known[0] == recorded[0])
}
