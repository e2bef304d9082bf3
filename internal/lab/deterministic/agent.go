package deterministic

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// directoryAgent drives one process's agent.Session, and makes the gateway's calls.
type directoryAgent struct {
	*agent.Session
	node    *node
	process *model.Process
	timer   *model.Timer

	reporter     topology.Reporter
	handleChange func()

	heartbeat *protocol.Heartbeat // of the latest attempts
	attempts  []*model.Socket
	calls     []*leaderCall
}

// leaderCall is a request that is repeated after each answered heartbeat, until the leader answers it.
type leaderCall struct {
	request  any
	deadline time.Duration
	done     func(grant string, err error)
	socket   *model.Socket
}

func newAgent(n *node) *directoryAgent {
	session := agent.NewSession(n.description, len(n.sim.replicas), n.disk.view, n.sim.Random.Uint64(), n.logger)
	return &directoryAgent{Session: session, node: n, process: n.process}
}

// start begins the heartbeats. It calls handleChange for a cached view, and whenever the view, the loads or the activation change.
func (a *directoryAgent) start(reporter topology.Reporter, handleChange func()) {
	a.reporter, a.handleChange, a.timer = reporter, handleChange, a.process.NewTimer(a.advance)
	if a.GetView() != nil {
		handleChange()
	}
	a.ReportNow()
}

// ReportNow sends the next heartbeat without waiting for its interval.
func (a *directoryAgent) ReportNow() {
	a.RequestReport()
	a.timer.Set(a.node.sim.Now())
}

func (a *directoryAgent) advance() {
	attempts, deadline := a.Advance(a.process.Now(), a.reporter)
	a.timer.SetLocal(deadline)
	for _, attempt := range attempts {
		if attempt.Heartbeat != a.heartbeat {
			for _, socket := range a.attempts {
				socket.Abandon()
			}
			a.heartbeat, a.attempts = attempt.Heartbeat, a.attempts[:0]
		}
		size := callSize + callItemSize*len(attempt.Heartbeat.Report.Streams)
		a.attempts = append(a.attempts, a.sendRequest(attempt.ReplicaIndex, attempt.Heartbeat, size, func(reply directoryReply) { a.handleReply(attempt, reply) }))
	}
}

func (a *directoryAgent) handleReply(attempt agent.Attempt, reply directoryReply) {
	outcome := a.HandleReply(a.process.Now(), attempt, reply.heartbeat, reply.err)
	if outcome.Err != nil {
		// A cloud instance whose order was cancelled waits to be terminated.
		a.timer.Set(model.Never)
		if a.node.tier == scenario.TierOrigin && a.node.sim.mayRefuseOrigin(a.node) {
			a.node.restartAfter(func(*node) {}) // it exits, and its service starts it again
		} else if a.node.tier != scenario.TierCloud {
			a.node.sim.addError(a.node.getName(), outcome.Err)
		}
		return
	}
	if outcome.HasChanged {
		if a.IsActivated() {
			a.node.disk.view = a.GetView()
		}
		a.handleChange()
	}
	if outcome.IsAnswered {
		a.calls = slices.DeleteFunc(a.calls, a.repeatCall)
	}
	a.advance()
}

// repeatCall sends call unless the present leader is working on it. It returns true once call is over.
func (a *directoryAgent) repeatCall(call *leaderCall) (isOver bool) {
	isOver = call.done == nil || a.node.sim.Now() > call.deadline
	if socket := call.socket; socket != nil && !socket.IsClosed() {
		if !isOver && socket.GetPeerHost() == a.node.sim.replicas[a.GetLeaderIndex()].host {
			return false
		}
		socket.Abandon()
	}
	if !isOver {
		call.socket = a.sendRequest(a.GetLeaderIndex(), call.request, callSize, func(reply directoryReply) {
			if done := call.done; agent.IsFinal(reply.err) {
				call.done = nil
				done(reply.grant, reply.err)
			}
		})
	}
	return isOver
}

func (a *directoryAgent) startCall(request any, timeout time.Duration, done func(string, error)) {
	call := &leaderCall{request: request, deadline: a.node.sim.Now() + timeout, done: done}
	a.calls = append(a.calls, call)
	a.repeatCall(call)
}

// RequestGrant implements forwarding.Directory.
func (a *directoryAgent) RequestGrant(request protocol.OpenRequest, timeout time.Duration, done func(string, error)) {
	a.startCall(request, timeout, done)
}

// RenewGrant implements forwarding.Directory.
func (a *directoryAgent) RenewGrant(grant string, timeout time.Duration, done func(string, error)) {
	a.startCall(protocol.RenewRequest{Grant: grant}, timeout, done)
}

// sendRequest models one stream of a standing HTTP/2 connection.
func (a *directoryAgent) sendRequest(replicaIndex int, request any, size int, done func(directoryReply)) *model.Socket {
	receiver := &replyReceiver{done: done}
	receiver.socket = a.process.Dial(a.node.sim.replicas[replicaIndex].host, 0, receiver)
	receiver.socket.Send(request, size)
	return receiver.socket
}

type replyReceiver struct {
	socket *model.Socket
	done   func(directoryReply)
}

func (r *replyReceiver) Receive(message model.Message) {
	r.socket.Abandon()
	r.done(message.Value.(directoryReply))
}

func (r *replyReceiver) HandleClose(err error) { r.done(directoryReply{err: err}) }
