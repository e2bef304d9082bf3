package replica

import "time"

// witnessTimeout bounds the search for a StopRecord.Witness.
const witnessTimeout = 300 * time.Millisecond

// StopRecord is the last write of a caught-up process in a group of three. A disk that has it holds every promise of
// that process. The witness can confirm that no later process has made any, since each needs its answer to pass the
// gate: as one of all peers, or as the witness of this record. That holds for one peer only, and in no larger group.
type StopRecord struct {
	Incarnations [MaxReplicas]uint64
	Witness      uint8
}

// ProbeWitnesses asks the peers for the answers that MakeStopRecord needs, and reports whether a record is possible.
func (c *Core) ProbeWitnesses() bool {
	if c.gate.replicaCount != 3 || c.gate.phase != PhaseCaughtUp {
		return false
	}
	c.gate.startRound()
	c.sendProbes()
	return true
}

// MakeStopRecord returns what to persist after the last Flush, or nil unless witness has answered ProbeWitnesses.
func (c *Core) MakeStopRecord(witness uint8) *StopRecord {
	g, index := &c.gate, int(witness)-1
	if g.replicaCount != 3 || g.phase != PhaseCaughtUp || index < 0 || index >= 3 || !g.hasValidAnswer(index) || !g.answers[index].CaughtUp {
		return nil
	}
	return &StopRecord{Incarnations: g.incarnations, Witness: witness}
}

// RecordStop lets the next process on this disk rejoin while one peer is down. Call it after Run has returned nil, while
// envelopes are still sent and received.
func (n *Node) RecordStop() error {
	if !n.core.ProbeWitnesses() {
		return nil
	}
	if err := n.core.Flush(&n.host); err != nil {
		return err
	}
	for timeout := time.After(witnessTimeout); ; {
		select {
		case <-timeout:
			return nil
		case envelope := <-n.inbox:
			n.core.Receive(envelope) // without a Flush it makes no promise
			if record := n.core.MakeStopRecord(envelope.From); record != nil {
				return n.host.Persist(Update{Stop: record})
			}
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
