package deterministic

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/replicatest"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
)

const (
	// snapshotInterval is far below the product's, so that runs of a few minutes restore snapshots.
	snapshotInterval = 150
	envelopeSize     = 150
	proposalIDSize   = 8
)

// replicaProcess drives a replica.Core and the replicated state. It implements replica.Host.
type replicaProcess struct {
	*node
	process *model.Process
	core    *replica.Core
	state   *state.State
	status  replica.Status
	term    *term // nil unless status.Leading

	// syncedAt is when the latest write is durable. What depends on it waits until then.
	syncedAt, syncStartsAt time.Duration
	waiters                map[uint64]func(state.Result)
}

func (sim *simulation) newRandom() *rand.Rand { return rand.New(rand.NewPCG(sim.Random.Uint64(), 0)) }

func startReplica(n *node) *replicaProcess {
	sim := n.sim
	r := &replicaProcess{node: n, process: n.process, state: state.New(), syncedAt: sim.Now(), waiters: map[uint64]func(state.Result){}}
	var err error
	r.core, err = replica.NewCore(replica.Config{
		ID: uint8(slices.Index(sim.replicas, n) + 1), ReplicaCount: len(sim.replicas), SnapshotInterval: snapshotInterval, Random: sim.newRandom(), Logger: n.logger,
	}, n.disk.raft)
	if err != nil {
		r.stopWithError(err)
		return r
	}
	r.process.AfterEvent = r.flush
	r.process.Accept = func(socket *model.Socket) { socket.Receiver = &directoryCall{r, socket} }
	r.process.Every(replica.TickInterval, r.core.Tick)
	return r
}

func (r *replicaProcess) stopWithError(err error) {
	r.sim.addError(r.getName(), err)
	r.process.Kill(false)
}

func (r *replicaProcess) flush() {
	if err := r.core.Flush(r); err != nil {
		r.stopWithError(err)
		return
	}
	status := r.core.Status()
	if status == r.status {
		return
	}
	r.logger.Info("replica status changed", "phase", status.Phase.String(), "term", status.Term, "leader", status.Leader, "leading", status.Leading)
	for _, id := range slices.Sorted(maps.Keys(r.waiters)) {
		r.completeProposal(id, state.Result{Err: replica.ErrOutcomeUnknown})
	}
	r.status, r.term = status, nil
	if status.Leading {
		r.term = startTerm(r)
	}
}

// propose calls done later, with the command's result or with the reason that its outcome is unknown.
func (r *replicaProcess) propose(termNumber uint64, command state.Command, done func(state.Result)) {
	id := r.sim.Random.Uint64()
	r.waiters[id] = done
	data, err := state.EncodeCommand(command)
	if err == nil {
		err = r.core.Propose(termNumber, append(binary.BigEndian.AppendUint64(nil, id), data...))
	}
	if err != nil {
		r.completeProposal(id, state.Result{Err: err})
	}
}

func (r *replicaProcess) completeProposal(id uint64, result state.Result) {
	if done := r.waiters[id]; done != nil {
		delete(r.waiters, id)
		r.process.After(r.syncedAt-r.sim.Now(), func() { done(result) })
	}
}

func (r *replicaProcess) Persist(update replica.Update) error {
	r.disk.raft = replicatest.MergeUpdate(r.disk.raft, update)
	if now := r.sim.Now(); r.syncStartsAt <= now { // otherwise it joins the write that waits, as in replica.Node's batches
		r.syncStartsAt = max(r.syncedAt, now)
		r.syncedAt = r.syncStartsAt + r.sim.drawSyncTime()
	}
	return nil
}

func (r *replicaProcess) Send(envelope replica.Envelope) {
	// The encoding copies the message, which the Raft library may modify.
	data, err := replica.AppendEnvelope(nil, envelope)
	if err != nil {
		r.stopWithError(err)
		return
	}
	peer := r.sim.replicas[envelope.To-1]
	send := func() {
		r.host.SendDatagram(peer.host, envelopeSize+len(data), func() { peer.replica.receiveEnvelopes(data) })
	}
	if delay := r.syncedAt - r.sim.Now(); delay > 0 {
		r.process.After(delay, send)
	} else {
		send()
	}
}

func (r *replicaProcess) receiveEnvelopes(data []byte) {
	envelopes, err := replica.ParseEnvelopes(data)
	if err != nil {
		r.stopWithError(err)
	}
	for _, envelope := range envelopes {
		r.core.Receive(envelope)
	}
}

func (r *replicaProcess) Apply(data []byte) error {
	command, err := state.DecodeCommand(data[proposalIDSize:])
	if err == nil {
		r.completeProposal(binary.BigEndian.Uint64(data), r.state.Apply(command))
	}
	return err
}

func (r *replicaProcess) EncodeSnapshot() ([]byte, error) { return r.state.EncodeSnapshot() }

func (r *replicaProcess) RestoreSnapshot(data []byte) (err error) {
	r.state, err = state.DecodeSnapshot(data)
	return err
}

func (r *replicaProcess) ConfirmRead([]byte) {}
