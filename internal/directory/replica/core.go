// Package replica is one member of the directory's Raft group, with a restart gate that makes an old or empty disk
// safe. Core has no I/O and no clock, so it runs in seeded simulation; Node drives a Core with a bbolt Store, a ticker
// and a transport.
//
// Membership is fixed: IDs run from 1 to an odd replica count. A replica is replaced by starting a process with the
// same ID and an empty disk. Committed entries survive while at most a minority of the replicas has lost data and not
// yet caught up.
package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Timeouts, in ticks.
const (
	leaderTimeoutTicks  = 8 // a follower forgets a silent leader, and a leader without a quorum steps down
	campaignJitterTicks = 6
	campaignRetryTicks  = 4
	probeRoundTicks     = 20 // a replica below its floor and without a leader starts a new round
)

// ErrNotLeader means that the request had no effect, because this replica is not the leader of the expected term.
var ErrNotLeader = errors.New("this replica is not the leader")

// ErrSnapshotPending is a result of Host.EncodeSnapshot.
var ErrSnapshotPending = errors.New("the snapshot is still being encoded")

// Config describes one replica.
type Config struct {
	ID           uint8 // from 1 to ReplicaCount
	ReplicaCount int   // 1, 3, 5 or 7
	// SnapshotInterval is the number of applied entries between snapshots.
	SnapshotInterval uint64
	// Random supplies nonces and election jitter. Each process start needs a different seed.
	Random *rand.Rand
	Logger *slog.Logger
}

// Host performs a Core's effects. Its methods are called only from Core.Flush.
type Host interface {
	// Persist returns after update is durable. After an error the Core must be discarded.
	Persist(update Update) error
	// Send must not block.
	Send(envelope Envelope)
	// Apply executes one committed proposal.
	Apply(data []byte) error
	// EncodeSnapshot returns the state after all applied proposals. It may return ErrSnapshotPending instead. Each
	// Flush then calls it again, until it returns the state as of the first call.
	EncodeSnapshot() ([]byte, error)
	// RestoreSnapshot replaces the state. Empty data is the initial state.
	RestoreSnapshot(data []byte) error
	// ConfirmRead reports that the applied state includes everything committed before Core.RequestRead(id).
	ConfirmRead(id []byte)
}

// Status is a summary of a replica.
type Status struct {
	Phase  Phase
	Term   uint64
	Leader uint8 // 0 if unknown
	// Leading is true on a leader that has applied every entry of earlier terms.
	Leading bool
}

// Core is the state machine of one replica. Call Flush after any sequence of its other methods. It is not safe for
// concurrent use.
type Core struct {
	config  Config
	gate    gate
	log     *raft.MemoryStorage
	node    *raft.RawNode // nil before PhaseCatchingUp
	outbox  []Envelope    // probes and answers
	pending Update        // produced outside a raft.Ready
	reads   []raft.ReadState
	// restarted marks peers whose queued Raft messages were computed for an earlier incarnation.
	restarted [MaxReplicas]bool

	restored      bool
	applied       Position
	snapshotIndex uint64
	encodingIndex uint64 // of the pending snapshot, or 0
	silentTicks   int
	campaignTicks int // the value of silentTicks at which to campaign
}

// NewCore returns a gated replica that starts from the given disk contents.
func NewCore(config Config, disk Update) (*Core, error) {
	if config.ReplicaCount%2 != 1 || config.ReplicaCount > MaxReplicas {
		return nil, fmt.Errorf("replica count %d is not 1, 3, 5 or 7", config.ReplicaCount)
	}
	if config.ID < 1 || int(config.ID) > config.ReplicaCount {
		return nil, fmt.Errorf("replica ID %d is outside 1 to %d", config.ID, config.ReplicaCount)
	}
	core := &Core{config: config, log: raft.NewMemoryStorage()}
	core.gate = gate{id: config.ID, replicaCount: config.ReplicaCount, random: config.Random}
	if core.gate.stop = disk.Stop; disk.Stop != nil {
		core.gate.incarnations = disk.Stop.Incarnations
	}
	core.gate.startRound()
	if err := disk.applyTo(core.log); err != nil {
		return nil, fmt.Errorf("load Raft log: %w", err)
	}
	core.sendProbes()
	core.advanceGate()
	return core, nil
}

// Status returns the current summary.
func (c *Core) Status() Status {
	if c.node == nil {
		hardState, _, _ := c.log.InitialState()
		return Status{Phase: c.gate.phase, Term: hardState.GetTerm()}
	}
	status := c.node.BasicStatus()
	return Status{
		Phase: c.gate.phase, Term: status.GetTerm(), Leader: uint8(status.Lead),
		Leading: status.RaftState == raft.StateLeader && c.applied.Term == status.GetTerm(),
	}
}

// Propose appends proposals to the log if this replica is leading in term. Success does not imply a commit. One call
// sends each follower one message.
func (c *Core) Propose(term uint64, proposals ...[]byte) error {
	if status := c.Status(); !status.Leading || status.Term != term {
		return ErrNotLeader
	}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(c.config.ID))}
	for _, data := range proposals {
		message.Entries = append(message.Entries, &raftpb.Entry{Data: data})
	}
	return c.node.Step(message)
}

// RequestRead asks a quorum to confirm leadership, after which Flush calls Host.ConfirmRead(id).
func (c *Core) RequestRead(id []byte) error {
	if !c.Status().Leading {
		return ErrNotLeader
	}
	c.node.ReadIndex(id)
	return nil
}

// TransferLeadership makes a leader ask replica id to campaign. It refuses proposals for up to leaderTimeoutTicks.
func (c *Core) TransferLeadership(id uint8) {
	if c.Status().Leading {
		c.node.TransferLeader(uint64(id))
	}
}

// Tick advances time by one heartbeat interval. Only leaders tick the Raft library, whose election jitter cannot be
// seeded; the other roles use the timer here.
func (c *Core) Tick() {
	if c.node == nil {
		c.sendProbes()
		return
	}
	if c.node.BasicStatus().RaftState == raft.StateLeader {
		c.resetElectionTimer(leaderTimeoutTicks)
		c.node.Tick()
		return
	}
	c.silentTicks++
	if c.silentTicks == leaderTimeoutTicks {
		c.logRejection(c.node.ForgetLeader())
	}
	switch {
	case c.gate.phase == PhaseCatchingUp && c.silentTicks >= leaderTimeoutTicks:
		// The floor may name uncommitted entries that no disk holds any longer. A new round replaces it.
		if c.silentTicks%probeRoundTicks == leaderTimeoutTicks {
			c.gate.startRound()
		}
		c.sendProbes()
	case c.gate.phase == PhaseCaughtUp && c.silentTicks >= c.campaignTicks:
		c.campaignTicks = c.silentTicks + campaignRetryTicks + c.config.Random.IntN(campaignJitterTicks)
		c.logRejection(c.node.Campaign())
	}
}

// Receive handles an envelope from a peer.
func (c *Core) Receive(envelope Envelope) {
	from, self := envelope.From, c.config.ID
	if envelope.To != self || from == self || from < 1 || int(from) > c.config.ReplicaCount {
		return
	}
	for _, peer := range c.gate.mergeIncarnations(envelope.Incarnations) {
		c.cancelPromises(peer)
	}
	switch envelope.Kind {
	case KindProbe:
		c.sendAnswer(from, envelope.Nonce)
	case KindAnswer:
		c.gate.recordAnswer(envelope.Header)
		c.advanceGate()
	case KindRaft:
		if c.node == nil || envelope.Incarnations[from-1] != c.gate.incarnations[from-1] {
			return
		}
		if envelope.Incarnations[self-1] != c.gate.incarnations[self-1] {
			c.sendAnswer(from, 0) // publishes the current incarnation
			return
		}
		c.stepMessage(envelope.Message)
	}
}

func (c *Core) stepMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if (Position{message.GetLogTerm(), message.GetIndex()}).Less(c.gate.floor) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if c.gate.phase != PhaseCaughtUp {
			return
		}
	}
	before := c.node.BasicStatus()
	c.logRejection(c.node.Step(message))
	after := c.node.BasicStatus()
	fromLeader := after.Lead == message.GetFrom() && after.GetTerm() == message.GetTerm()
	voted := after.GetVote() == message.GetFrom() && (before.GetTerm() != after.GetTerm() || before.GetVote() == raft.None)
	if fromLeader || voted {
		c.resetElectionTimer(leaderTimeoutTicks)
	}
}

// cancelPromises discards the acknowledgements and the vote of peer's earlier incarnation.
func (c *Core) cancelPromises(peer uint8) {
	if c.node == nil {
		return
	}
	c.restarted[peer-1] = true
	switch c.node.BasicStatus().RaftState {
	case raft.StateLeader:
		// The library never lowers a follower's match index. Removing and adding the voter locally resets it. The
		// intermediate configuration has the same quorum size, because the replica count is odd.
		for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
			c.node.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: new(uint64(peer))})
		}
	case raft.StateCandidate:
		c.logRejection(c.node.Campaign()) // resets the vote count
	}
}

// advanceGate moves through every phase whose condition holds.
func (c *Core) advanceGate() {
	for c.gate.phase != PhaseCaughtUp {
		term, position, complete := c.gate.evaluateRound()
		if !complete {
			return
		}
		if c.gate.phase == PhaseDiscovering && !c.gate.isDiskWitnessed() {
			c.gate.stop = nil
		}
		c.gate.startRound()
		if c.gate.phase == PhaseDiscovering {
			c.gate.raiseIncarnation(c.gate.incarnations[c.config.ID-1])
			c.gate.phase = PhaseAnnouncing
			c.sendProbes()
			continue
		}
		// The floor is never below the bootstrap snapshot, so empty disks alone never form a cluster.
		c.gate.floor = position
		if position.Less(bootstrapPosition) {
			c.gate.floor = bootstrapPosition
		}
		if c.node == nil {
			c.startRaft(term)
		}
		c.checkFloor()
		return
	}
}

// startRaft adopts the peers' highest term and treats its vote in that term as already cast.
func (c *Core) startRaft(peerTerm uint64) {
	stored, _, _ := c.log.InitialState()
	firstIndex, _ := c.log.FirstIndex()
	hardState := &raftpb.HardState{
		Term:   new(max(stored.GetTerm(), peerTerm, bootstrapPosition.Term)),
		Vote:   new(uint64(c.config.ID)),
		Commit: new(max(stored.GetCommit(), firstIndex-1)),
	}
	c.pending.HardState = hardState
	_ = c.log.SetHardState(hardState) // MemoryStorage returns no error here
	// NewRawNode panics on an invalid configuration and never returns an error.
	c.node, _ = raft.NewRawNode(&raft.Config{
		ID: uint64(c.config.ID), Storage: c.log, Logger: raftLogger{c.config.Logger},
		ElectionTick: leaderTimeoutTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		MaxSizePerMsg: 256 << 10, MaxCommittedSizePerReady: 4 << 20, MaxInflightMsgs: 256, MaxInflightBytes: 4 << 20,
		MaxUncommittedEntriesSize: 16 << 20, DisableProposalForwarding: true,
	})
	c.gate.phase = PhaseCatchingUp
	c.resetElectionTimer(0) // pre-vote makes an early campaign harmless to a live leader
}

func (c *Core) checkFloor() {
	if c.gate.phase == PhaseCatchingUp && !c.getLastPosition().Less(c.gate.floor) {
		c.gate.phase = PhaseCaughtUp
	}
}

// getLastPosition returns the end of the durable log. MemoryStorage returns no error for its own last index.
func (c *Core) getLastPosition() Position {
	index, _ := c.log.LastIndex()
	term, _ := c.log.Term(index)
	return Position{term, index}
}

func (c *Core) resetElectionTimer(minimumTicks int) {
	c.silentTicks, c.campaignTicks = 0, minimumTicks+1+c.config.Random.IntN(campaignJitterTicks)
}

func (c *Core) makeHeader(kind Kind, to uint8) Header {
	return Header{Kind: kind, From: c.config.ID, To: to, Incarnations: c.gate.incarnations}
}

func (c *Core) sendProbes() {
	for index := range c.config.ReplicaCount {
		if peer := uint8(index + 1); peer != c.config.ID {
			header := c.makeHeader(KindProbe, peer)
			header.Nonce = c.gate.nonce
			c.outbox = append(c.outbox, Envelope{Header: header})
		}
	}
}

func (c *Core) sendAnswer(to uint8, nonce uint64) {
	header := c.makeHeader(KindAnswer, to)
	header.Nonce, header.Term, header.Position = nonce, c.Status().Term, c.getLastPosition()
	header.CaughtUp = c.gate.phase == PhaseCaughtUp
	c.outbox = append(c.outbox, Envelope{Header: header})
}

// logRejection records an input that the Raft library ignored. The protocol recovers by retrying.
func (c *Core) logRejection(err error) {
	if err != nil {
		c.config.Logger.Debug("Raft input rejected", "error", err)
	}
}
