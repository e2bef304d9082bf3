package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// TickInterval is the heartbeat interval. Followers campaign after 0.9 to 1.4 s of silence.
const TickInterval = 100 * time.Millisecond

const (
	// batchInterval is the least time between two batches of requests. It bounds the rate of disk syncs in a surge,
	// and does not delay a request that finds the replica idle.
	batchInterval = 30 * time.Millisecond
	queueLength   = 4096
	requestIDSize = 8
)

// ErrOutcomeUnknown means that leadership ended while a proposal was in the log. It may still be committed.
var ErrOutcomeUnknown = errors.New("leadership ended before the proposal was committed")

// StateMachine is the replicated application. Its methods are called from one goroutine and must be deterministic.
type StateMachine interface {
	// Apply executes a command and returns the result for its proposer. An error stops the replica.
	Apply(command []byte) (any, error)
	// CaptureSnapshot returns a function that encodes the present state. Another goroutine calls it.
	CaptureSnapshot() func() ([]byte, error)
	// RestoreSnapshot replaces the state. Empty data is the initial state.
	RestoreSnapshot(data []byte) error
}

// request has proposals, or is a read barrier if commands is nil.
type request struct {
	term     uint64
	commands [][]byte
	done     chan outcome // receives one for each command, in their order unless there is an error
}

type outcome struct {
	result any
	err    error
}

// Node runs a Core in real time. Requests are committed in batches that share one disk write.
type Node struct {
	core     *Core
	host     nodeHost
	inbox    chan Envelope
	requests chan request
	stopped  chan struct{}
	status   atomic.Pointer[Status]
	// flushStart is nil unless Run is in Core.Flush.
	flushStart atomic.Pointer[time.Time]
	transfers  chan uint8
}

// NewNode loads store and returns a replica that is ready to Run. send must not block.
func NewNode(config Config, store *Store, machine StateMachine, send func(Envelope)) (*Node, error) {
	disk, err := store.Load()
	if err != nil {
		return nil, err
	}
	core, err := NewCore(config, disk)
	if err != nil {
		return nil, err
	}
	node := &Node{
		core:  core,
		host:  nodeHost{Store: store, StateMachine: machine, send: send, waiters: map[uint64]chan outcome{}},
		inbox: make(chan Envelope, queueLength), requests: make(chan request, queueLength), stopped: make(chan struct{}),
		transfers: make(chan uint8, 1),
	}
	node.status.Store(new(core.Status()))
	return node, nil
}

// Status returns the summary as of the last completed disk write.
func (n *Node) Status() Status { return *n.status.Load() }

// GetStallDuration returns how long the present disk write has kept the replica out of Raft, and Status unchanged.
func (n *Node) GetStallDuration() time.Duration {
	if start := n.flushStart.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

// TransferLeadership calls Core.TransferLeadership soon.
func (n *Node) TransferLeadership(id uint8) {
	select {
	case n.transfers <- id:
	default:
	}
}

// Receive queues an envelope from a peer, or drops it if the queue is full.
func (n *Node) Receive(envelope Envelope) {
	select {
	case n.inbox <- envelope:
	default:
	}
}

// Propose commits commands, of which there must be some, if this replica is leading in term. It returns the results of
// StateMachine.Apply. After any error but ErrNotLeader the commands may still be committed.
func (n *Node) Propose(ctx context.Context, term uint64, commands [][]byte) ([]any, error) {
	return n.submitRequest(ctx, request{term: term, commands: commands})
}

// ConfirmLeadership returns nil when the state machine includes everything committed before the call.
func (n *Node) ConfirmLeadership(ctx context.Context) error {
	_, err := n.submitRequest(ctx, request{})
	return err
}

func (n *Node) submitRequest(ctx context.Context, request request) (results []any, err error) {
	request.done = make(chan outcome, max(len(request.commands), 1))
	for queue := n.requests; len(results) < cap(request.done); queue = nil {
		select {
		case queue <- request:
		case outcome := <-request.done:
			if outcome.err != nil {
				return nil, outcome.err
			}
			results = append(results, outcome.result)
		case <-n.stopped:
			return nil, ErrOutcomeUnknown
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return results, nil
}

// Run drives the replica until ctx ends (nil) or the disk or state machine fails. It calls onChange from its own
// goroutine after each change of Status.
func (n *Node) Run(ctx context.Context, onChange func(Status)) error {
	defer close(n.stopped)
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	requests, nextBatch := n.requests, time.NewTimer(batchInterval)
	defer nextBatch.Stop()
	for {
		n.flushStart.Store(new(time.Now()))
		if err := n.core.Flush(&n.host); err != nil {
			return fmt.Errorf("replica %d: %w", n.core.config.ID, err)
		}
		n.flushStart.Store(nil)
		if status := n.core.Status(); status != n.Status() {
			n.core.config.Logger.Info("replica status changed",
				"phase", status.Phase.String(), "term", status.Term, "leader", status.Leader, "leading", status.Leading)
			for id := range n.host.waiters {
				n.host.completeRequest(id, outcome{err: ErrOutcomeUnknown})
			}
			n.status.Store(&status)
			onChange(status)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			n.core.Tick()
		case envelope := <-n.inbox:
			n.core.Receive(envelope)
		case id := <-n.transfers:
			n.core.TransferLeadership(id)
		case <-nextBatch.C:
			requests = n.requests
		case first := <-requests:
			batch := []request{first}
			for range len(requests) {
				batch = append(batch, <-requests)
			}
			n.startRequests(batch)
			requests = nil
			nextBatch.Reset(batchInterval)
		}
		for range len(n.inbox) {
			n.core.Receive(<-n.inbox)
		}
	}
}

// startRequests makes one proposal of all commands in batch.
func (n *Node) startRequests(batch []request) {
	term := n.core.Status().Term
	var proposals [][]byte
	for _, request := range batch {
		switch {
		case request.commands == nil:
			id := n.host.addWaiter(request.done, nil)
			n.host.failRequests(n.core.RequestRead(id), id)
		case request.term != term:
			request.done <- outcome{err: ErrNotLeader}
		default:
			for _, command := range request.commands {
				proposals = append(proposals, n.host.addWaiter(request.done, command))
			}
		}
	}
	if len(proposals) > 0 {
		n.host.failRequests(n.core.Propose(term, proposals...), proposals...)
	}
}

// nodeHost implements Host. Each entry starts with a random request ID that leads back to its waiter.
type nodeHost struct {
	*Store
	StateMachine
	send    func(Envelope)
	waiters map[uint64]chan outcome
	// snapshots receives the result of the encoding that is in progress. It is nil if there is none.
	snapshots chan encodedSnapshot
}

type encodedSnapshot struct {
	data []byte
	err  error
}

// EncodeSnapshot works in the background, since Raft would otherwise stand still for most of an election timeout.
func (h *nodeHost) EncodeSnapshot() ([]byte, error) {
	if h.snapshots == nil {
		encode, snapshots := h.CaptureSnapshot(), make(chan encodedSnapshot, 1)
		h.snapshots = snapshots
		go func() {
			data, err := encode()
			snapshots <- encodedSnapshot{data, err}
		}()
	}
	select {
	case snapshot := <-h.snapshots:
		h.snapshots = nil
		return snapshot.data, snapshot.err
	default:
		return nil, ErrSnapshotPending
	}
}

// addWaiter returns command behind a new request ID, whose outcome done will receive.
func (h *nodeHost) addWaiter(done chan outcome, command []byte) []byte {
	id := rand.Uint64()
	h.waiters[id] = done
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, requestIDSize+len(command)), id), command...)
}

// failRequests gives err, unless it is nil, to the waiters of entries from addWaiter.
func (h *nodeHost) failRequests(err error, entries ...[]byte) {
	if err == nil {
		return
	}
	for _, entry := range entries {
		h.completeRequest(binary.BigEndian.Uint64(entry), outcome{err: err})
	}
}

func (h *nodeHost) Send(envelope Envelope) { h.send(envelope) }

func (h *nodeHost) Apply(data []byte) error {
	if len(data) < requestIDSize {
		return fmt.Errorf("entry of %d bytes has no request ID", len(data))
	}
	result, err := h.StateMachine.Apply(data[requestIDSize:])
	h.completeRequest(binary.BigEndian.Uint64(data), outcome{result, err})
	return err
}

func (h *nodeHost) ConfirmRead(id []byte) { h.completeRequest(binary.BigEndian.Uint64(id), outcome{}) }

func (h *nodeHost) completeRequest(id uint64, result outcome) {
	if done, found := h.waiters[id]; found {
		done <- result
		delete(h.waiters, id)
	}
}
