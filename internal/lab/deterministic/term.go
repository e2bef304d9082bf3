package deterministic

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
)

// Sizes of the directory's JSON bodies, with their HTTP/2 and TLS framing.
const (
	callSize      = 350
	callItemSize  = 30 // of a stream in a report, or of a relay in a load sample
	deltaFraction = 4  // a delta is compressed to about a quarter
)

// term drives the leader's decisions during one period of leadership.
type term struct {
	*replicaProcess
	number     uint64
	startedAt  time.Time
	tracker    *leader.Tracker
	autoscaler *autoscaler // nil without a cloud

	isCommitting bool // the periodic command has not been applied yet
}

func startTerm(r *replicaProcess) *term {
	t := &term{replicaProcess: r, number: r.status.Term, startedAt: r.process.Now(), tracker: leader.NewTracker(r.sim.newRandom())}
	t.repeat(leader.MaintenanceInterval, t.runMaintenance)
	if operations := r.sim.options.Operations; operations.AddShardAt != 0 || len(operations.Restores) > 0 { // nothing else in a run depends on shows
		t.repeat(leader.ShowInterval, t.updateShows)
	}
	if r.sim.scenario.Topology.Cloud != nil {
		t.autoscaler = startAutoscaler(t)
	}
	return t
}

// repeat calls call at every interval until the term ends.
func (t *term) repeat(interval time.Duration, call func()) {
	var timer *model.Timer
	timer = t.process.Every(interval, func() {
		if t.term == t {
			call()
		} else {
			timer.Set(model.Never)
		}
	})
}

func (t *term) getElapsed() time.Duration { return t.process.Now().Sub(t.startedAt) }

func (t *term) isServing() bool { return t != nil && t.state.Lineage.DirectoryID != "" }

func (t *term) commit(command state.Command, done func(state.Result)) {
	t.propose(t.number, command, done)
}

func (t *term) runMaintenance() {
	if t.isCommitting {
		return
	}
	command := state.Command{Initialize: t.sim.getInitialShardCount()}
	if !t.state.IsUpgraded() {
		command = state.Command{Upgrade: state.LatestVersion}
	} else if t.state.ShardCount != 0 && !t.isServing() {
		identity := state.Identity{ClusterID: t.sim.keys.directory.ClusterID, DirectoryID: fmt.Sprint(t.sim.Random.Uint64())}
		command = state.Command{Identify: &identity}
	} else if t.isServing() {
		if t.autoscaler != nil {
			t.tracker.SetBooting(t.autoscaler.planner.Status().Booting)
		}
		maintenance := t.tracker.PlanMaintenance(t.state, t.getElapsed())
		t.tracker.SumReports()
		if maintenance.IsEmpty() {
			return
		}
		t.logger.Info("maintenance", "silent", maintenance.Silent, "alive", maintenance.Alive, "sealed", maintenance.Sealed, "move_count", len(maintenance.Moves))
		command = state.Command{Maintain: &maintenance}
	}
	t.isCommitting = true
	t.commit(command, func(state.Result) { t.isCommitting = false })
}

// directoryCall is the server's end of one request of a relay or an origin.
type directoryCall struct {
	server *replicaProcess
	socket *model.Socket
}

// directoryReply is a *protocol.HeartbeatReply, a grant or an error.
type directoryReply struct {
	heartbeat *protocol.HeartbeatReply
	grant     string
	err       error
}

func (c *directoryCall) HandleClose(error) {}

func (c *directoryCall) Receive(message model.Message) {
	t := c.server.term
	if !t.isServing() {
		c.sendReply(directoryReply{err: replica.ErrNotLeader})
		return
	}
	switch request := message.Value.(type) {
	case *protocol.Heartbeat:
		c.handleHeartbeat(t, request)
	case protocol.OpenRequest:
		if err := t.tracker.CheckAuthority(t.state); err != nil {
			c.sendReply(directoryReply{err: err})
			return
		}
		open := &state.Open{Stream: request.Stream, TokenIssuedAt: request.TokenIssuedAt, NamesShow: true}
		open.EpochCount = t.tracker.SelectEpochCount(t.state, &request, t.getElapsed())
		t.commit(state.Command{Open: open}, func(result state.Result) {
			grant := auth.Grant{Stream: request.Stream, Epoch: result.Epoch, Show: result.Show}
			grant.LaterEpochCount = result.LastEpoch - result.Epoch
			for epoch := result.Epoch; result.Err == nil && epoch <= result.LastEpoch; epoch++ {
				t.sim.checkGrant(request.Stream, epoch)
			}
			c.sendGrant(t, grant, false, result.Err)
		})
	case protocol.RenewRequest:
		grant, err := t.sim.keys.directory.VerifyGrant(request.Grant)
		c.sendGrant(t, grant, true, err)
	}
}

func (c *directoryCall) handleHeartbeat(t *term, heartbeat *protocol.Heartbeat) {
	role := getParty(c.socket.GetPeerHost()).node.description.Role
	answer := func(result state.Result) {
		if result.Err != nil && !leader.IsStaleActivation(result.Err) {
			c.sendReply(directoryReply{err: result.Err})
			return
		}
		reply, err := t.tracker.AnswerHeartbeat(t.state, role, heartbeat, t.getElapsed())
		t.tracker.SumReports()
		if err == nil && reply.Activated {
			if encodeCheckpoint := t.tracker.PrepareCheckpoint(t.state, heartbeat.Report.Checkpoint); encodeCheckpoint != nil {
				reply.Checkpoint, err = encodeCheckpoint()
			}
		}
		c.sendReply(directoryReply{heartbeat: &reply, err: err})
	}
	if heartbeat.Activate == nil {
		answer(state.Result{})
	} else if command, err := t.tracker.MakeActivation(t.state, role, heartbeat); err != nil {
		answer(state.Result{Err: err})
	} else {
		t.commit(command, answer)
	}
}

func (c *directoryCall) sendGrant(t *term, grant auth.Grant, isRenewal bool, err error) {
	reply := directoryReply{err: err}
	if err == nil {
		t.tracker.FillGrant(t.state, &grant, t.getElapsed())
		if isRenewal {
			t.tracker.ClaimHeadroom(grant, t.getElapsed())
		}
		reply.grant, reply.err = t.sim.keys.directory.SignGrant(grant)
	}
	c.sendReply(reply)
}

func (c *directoryCall) sendReply(reply directoryReply) {
	size := callSize
	if heartbeat := reply.heartbeat; heartbeat != nil {
		size += (len(heartbeat.Delta) + len(heartbeat.Checkpoint)) / deltaFraction
		if heartbeat.Loads != nil {
			size += callItemSize * len(heartbeat.Loads.NodeIDs)
		}
	}
	if errors.Is(reply.err, state.ErrInvalid) || errors.Is(reply.err, state.ErrNotFound) || errors.Is(reply.err, leader.ErrForbidden) {
		reply.err = &agent.RefusalError{StatusCode: http.StatusBadRequest, Message: reply.err.Error()}
	}
	c.socket.Send(reply, size)
}

// findTerm returns the newest term that an operator's request would reach, or nil.
func (sim *simulation) findTerm() (newest *term) {
	for _, n := range sim.replicas {
		if n.isUp() && !n.process.IsPaused() && n.replica.term.isServing() && (newest == nil || n.replica.term.number > newest.number) {
			newest = n.replica.term
		}
	}
	return newest
}

// commitAsOperator repeats command until a leader has applied it, and calls done with the command's error.
func (sim *simulation) commitAsOperator(command state.Command, done func(error)) {
	sim.commitResultAsOperator(command, func(result state.Result) { done(result.Err) })
}

func (sim *simulation) commitResultAsOperator(command state.Command, done func(state.Result)) {
	isApplied := false
	var attempt func()
	attempt = func() {
		if isApplied {
			return
		}
		sim.Schedule(sim.Now()+operatorRetryInterval, attempt)
		if t := sim.findTerm(); t != nil && t.tracker.CheckAuthority(t.state) == nil {
			t.process.After(0, func() {
				t.commit(command, func(result state.Result) {
					if !isApplied && !errors.Is(result.Err, replica.ErrNotLeader) && !errors.Is(result.Err, replica.ErrOutcomeUnknown) {
						isApplied = true
						done(result)
					}
				})
			})
		}
	}
	attempt()
}
