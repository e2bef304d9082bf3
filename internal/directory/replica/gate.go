package replica

import "math/rand/v2"

// Phase is a replica's progress through the restart gate. It only rises within one process.
type Phase uint8

// The phases, in order.
const (
	// PhaseDiscovering learns the highest incarnation that an earlier process of this replica used.
	PhaseDiscovering Phase = iota
	// PhaseAnnouncing publishes a higher incarnation and collects the peers' terms and log positions.
	PhaseAnnouncing
	// PhaseCatchingUp accepts entries, does not campaign, and votes only for logs at or above the floor.
	PhaseCatchingUp
	// PhaseCaughtUp is an ordinary Raft voter.
	PhaseCaughtUp
)

// String returns the name used in logs and in the admin API.
func (p Phase) String() string {
	return [...]string{"discovering", "announcing", "catching_up", "caught_up"}[p]
}

// gate collects the evidence that a restarted replica needs before it may take part in Raft. A disk can be old or
// empty without any local sign, so the gate closes at every start.
//
// Promises that an earlier process made (votes and acknowledgements) are of two sorts. Those that already completed a
// quorum are known to a peer that answers, and are covered by the adopted term and the floor. Those that a leader or
// candidate is still counting are cancelled through the incarnation vector: every quorum includes a peer that answered,
// and that peer's later messages announce the new incarnation.
type gate struct {
	id           uint8
	replicaCount int
	random       *rand.Rand
	phase        Phase
	incarnations [MaxReplicas]uint64
	nonce        uint64
	answers      [MaxReplicas]*Header
	// floor is at or above every position that this replica can have helped to commit.
	floor Position
	// stop is the disk's StopRecord, unless discovery has ended without its confirmation.
	stop *StopRecord
}

// startRound discards the collected answers and makes those in flight invalid.
func (g *gate) startRound() {
	g.nonce = g.random.Uint64() | 1
	g.answers = [MaxReplicas]*Header{}
}

// raiseIncarnation selects an incarnation above known. The random step keeps the numbers distinct after a restart of
// all replicas, which resets every vector.
func (g *gate) raiseIncarnation(known uint64) {
	g.incarnations[g.id-1] = known + 1 + g.random.Uint64N(1<<24)
}

// mergeIncarnations adopts the higher entries of vector and returns the IDs of the peers whose incarnation rose.
func (g *gate) mergeIncarnations(vector [MaxReplicas]uint64) (restarted []uint8) {
	for index, incarnation := range vector[:g.replicaCount] {
		if incarnation <= g.incarnations[index] {
			continue
		}
		if uint8(index+1) == g.id {
			g.raiseIncarnation(incarnation)
			continue
		}
		g.incarnations[index] = incarnation
		restarted = append(restarted, uint8(index+1))
	}
	return restarted
}

// recordAnswer keeps header if it answers the current round.
func (g *gate) recordAnswer(header Header) {
	if header.Nonce == g.nonce {
		g.answers[header.From-1] = &header
	}
}

// hasValidAnswer reports whether the peer at index answered this round, from its latest known incarnation and, after
// discovery, with knowledge of this replica's incarnation.
func (g *gate) hasValidAnswer(index int) bool {
	answer := g.answers[index]
	if answer == nil {
		return false
	}
	return g.phase == PhaseDiscovering ||
		answer.Incarnations[index] == g.incarnations[index] && answer.Incarnations[g.id-1] == g.incarnations[g.id-1]
}

// evaluateRound returns the highest term and position among the answers. The round is complete when every peer has
// answered, or when enough caught-up peers have answered to intersect every quorum that included this replica. Peers
// that are not caught up may have lost their disks too, so they count only toward "every peer". A disk that
// has lost nothing needs only the witness of that.
func (g *gate) evaluateRound() (term uint64, position Position, complete bool) {
	answerCount, caughtUpCount := 0, 0
	for index, answer := range g.answers[:g.replicaCount] {
		if !g.hasValidAnswer(index) {
			continue
		}
		answerCount++
		if answer.CaughtUp {
			caughtUpCount++
		}
		term = max(term, answer.Term)
		if position.Less(answer.Position) {
			position = answer.Position
		}
	}
	quorum := g.replicaCount/2 + 1
	return term, position, answerCount == g.replicaCount-1 || caughtUpCount > g.replicaCount-quorum || g.isDiskWitnessed()
}
