// Package agent is a relay's or an origin's side of the directory: it activates the process, renews its leases, and
// keeps the latest view in memory and on disk.
package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// edgeHeartbeatInterval is longer because edges are most of the fleet and rarely hold slots.
	edgeHeartbeatInterval  = time.Second
	drainHeartbeatInterval = 250 * time.Millisecond
	// heartbeatsPerStreamReport spaces out the large part of a report.
	heartbeatsPerStreamReport = 4
	// requestTimeout bounds OpenBroadcast, RenewGrant and RequestDrain, whatever their context allows.
	requestTimeout = 15 * time.Second
)

// Agent is a node's cached access to the directory. Only OpenBroadcast, RenewGrant and RequestDrain wait for the network.
// It is safe for concurrent use.
type Agent struct {
	description topology.Node
	bootID      uint64
	logger      *slog.Logger
	client      *leaderClient
	cache       viewCache

	view  atomic.Pointer[topology.View]
	loads atomic.Pointer[topology.Loads]
	// isViewSettled is set once the directory has answered with a view or has been found unreachable.
	isViewSettled atomic.Bool
	// incarnation is this process's, or 0 while it is not activated.
	incarnation atomic.Uint64
	changes     signal
	wake        chan struct{}

	// Only the heartbeat loop uses these.
	recordedIncarnation uint64
	superseded          bool
}

// New returns the agent of the node that settings describes, in the role of keys. GetView returns the view cached in
// settings.DataDirectory, if there is one, until Run has reached the leader.
func New(settings config.Node, keys *auth.Keys, logger *slog.Logger) (*Agent, error) {
	if len(settings.Replicas) == 0 {
		return nil, errors.New("replicas is empty: list the directory replicas' addresses")
	}
	if err := os.MkdirAll(settings.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("data_directory: %w", err)
	}
	agent := &Agent{
		description: settings.Describe(keys.Role), bootID: rand.Uint64(), logger: logger,
		client: newLeaderClient(protocol.NewHTTPClient(keys), settings.Replicas, logger),
		cache:  newViewCache(settings.DataDirectory), wake: make(chan struct{}, 1),
	}
	view, err := agent.cache.loadView()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		logger.Warn("ignoring the cached view", "error", err)
	}
	agent.view.Store(view)
	return agent, nil
}

// GetView returns the latest view, or nil before the first.
func (a *Agent) GetView() *topology.View { return a.view.Load() }

// GetLoads returns the latest loads, or nil before the first.
func (a *Agent) GetLoads() *topology.Loads { return a.loads.Load() }

// WatchChanges returns a channel that is closed when the view, the loads or the activation next change.
func (a *Agent) WatchChanges() <-chan struct{} { return a.changes.getChannel() }

// IsActivated reports whether the directory has committed this process's
// incarnation. Until then, the view's entry for this node describes an earlier process.
func (a *Agent) IsActivated() bool { return a.incarnation.Load() != 0 }

// ReportNow sends the next heartbeat without waiting for its interval, for example after sealing.
func (a *Agent) ReportNow() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// OpenBroadcast commits the stream's next epoch and returns its signed grant. It waits through a leader change.
func (a *Agent) OpenBroadcast(ctx context.Context, stream string, tokenIssuedAt time.Time) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var reply protocol.OpenReply
	err := a.client.callLeader(ctx, protocol.PathOpen, protocol.OpenRequest{Stream: stream, TokenIssuedAt: tokenIssuedAt.Unix()}, &reply)
	if refusal, ok := errors.AsType[*refusalError](err); ok && refusal.statusCode == http.StatusGone {
		return "", topology.ErrRevoked
	}
	return reply.Grant, err
}

// RenewGrant returns grant with the stream's present headroom.
func (a *Agent) RenewGrant(ctx context.Context, grant string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var reply protocol.OpenReply
	err := a.client.callLeader(ctx, protocol.PathRenew, protocol.RenewRequest{Grant: grant}, &reply)
	return reply.Grant, err
}

// RequestDrain asks the directory to drain this node. It first waits for the activation.
func (a *Agent) RequestDrain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for changed := a.WatchChanges(); !a.IsActivated(); changed = a.WatchChanges() {
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("wait for activation: %w", ctx.Err())
		}
	}
	defer a.ReportNow()
	request := protocol.DrainRequest{NodeID: a.description.ID, Incarnation: a.incarnation.Load()}
	return a.client.callLeader(ctx, protocol.PathDrain, request, &struct{}{})
}

// Run sends heartbeats until ctx ends, and then returns nil. It returns an error only if the directory refuses the
// process's first activation for good, as it does for a sealed cloud instance. reporter is called from one goroutine.
func (a *Agent) Run(ctx context.Context, reporter topology.Reporter) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer a.client.httpClient.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { a.runCacheWriter(ctx) })

	wasActivated, reachable := false, true
	for count := 0; ctx.Err() == nil; count++ {
		start := time.Now()
		includeStreams := count%heartbeatsPerStreamReport == 0
		retryNow, err := a.exchangeHeartbeat(ctx, replaceNonFiniteRates(reporter(includeStreams)), includeStreams)
		if _, refused := errors.AsType[*refusalError](err); refused && !wasActivated {
			return fmt.Errorf("activate node %q: %w", a.description.ID, err)
		}
		if reachable != (err == nil) && ctx.Err() == nil {
			reachable = err == nil
			a.logger.Info("directory reachability changed", "reachable", reachable, "error", err)
		}
		wasActivated = wasActivated || a.IsActivated()
		if !retryNow {
			select {
			case <-ctx.Done():
			case <-a.wake:
			case <-time.After(addJitter(a.getInterval()) - time.Since(start)):
			}
		}
	}
	return nil
}

func (a *Agent) getInterval() time.Duration {
	if view := a.GetView(); view != nil {
		if self := view.Nodes[a.description.ID]; self != nil && self.State == topology.StateDraining {
			return drainHeartbeatInterval
		}
	}
	if a.description.Tier == topology.TierEdge {
		return edgeHeartbeatInterval
	}
	return heartbeatInterval
}

// exchangeHeartbeat sends one heartbeat and applies the reply. retryNow asks for an immediate second activation attempt.
func (a *Agent) exchangeHeartbeat(ctx context.Context, report topology.Report, hasStreams bool) (retryNow bool, err error) {
	heartbeat := protocol.Heartbeat{NodeID: a.description.ID, BootID: a.bootID, Report: report, HasStreams: hasStreams}
	view := a.GetView()
	if activating := !a.IsActivated() && !a.superseded; activating {
		// Revision stays 0, so a cached view is replaced and never patched.
		heartbeat.Activate = new(a.description)
		heartbeat.Activate.Incarnation = a.recordedIncarnation
	} else {
		heartbeat.Revision = view.Revision
	}
	reply, err := a.client.sendHeartbeat(ctx, heartbeat)
	if err != nil {
		a.isViewSettled.Store(true)
		return false, err
	}
	if heartbeat.Activate != nil && !reply.Activated {
		retryNow = a.recordedIncarnation != reply.Incarnation
		a.recordedIncarnation = reply.Incarnation
		return retryNow, nil
	}
	if reply.Delta != nil || heartbeat.Activate != nil {
		var delta protocol.Delta
		if err = json.Unmarshal(reply.Delta, &delta); err == nil {
			view, err = delta.ApplyTo(view)
		}
		if err != nil {
			return false, fmt.Errorf("apply view revision %d: %w", reply.Revision, err)
		}
		a.view.Store(view)
		a.isViewSettled.Store(true)
	}
	if reply.Loads != nil {
		a.loads.Store(reply.Loads.Expand(time.Now()))
	}
	if activationChanged := a.updateActivation(reply); activationChanged || reply.Delta != nil || reply.Loads != nil {
		a.changes.notifyAll()
	}
	return false, nil
}

// updateActivation reports whether IsActivated changed. A process that another one has displaced never activates
// again, so two processes with one ID do not alternate. One whose record was deleted registers anew.
func (a *Agent) updateActivation(reply protocol.HeartbeatReply) bool {
	if reply.Activated == a.IsActivated() {
		return false
	}
	a.recordedIncarnation = reply.Incarnation
	if reply.Activated {
		a.incarnation.Store(reply.Incarnation)
		a.logger.Info("activated", "incarnation", reply.Incarnation, "revision", reply.Revision)
		return true
	}
	a.superseded = reply.Incarnation != 0
	a.incarnation.Store(0)
	a.logger.Error("the directory no longer records this process", "id", a.description.ID, "id_used_by_other_process", a.superseded)
	return true
}

// replaceNonFiniteRates sets NaN and infinite rates to 0. JSON cannot carry them, and a fault in a load estimate must
// not cost the node its leases.
func replaceNonFiniteRates(report topology.Report) topology.Report {
	replace := func(rates ...*float64) {
		for _, rate := range rates {
			if math.IsNaN(*rate) || math.IsInf(*rate, 0) {
				*rate = 0
			}
		}
	}
	replace(&report.Limit, &report.ViewerRate, &report.GatewayRate, &report.ParentRate, &report.Free, &report.ReserveFree, &report.Spare, &report.Deficit, &report.QueuedRate)
	report.Streams = slices.Clone(report.Streams)
	for index := range report.Streams {
		replace(&report.Streams[index].ParentRate)
	}
	return report
}

// addJitter returns 90% to 110% of interval, which keeps the fleet's requests from synchronising.
func addJitter(interval time.Duration) time.Duration { return interval*9/10 + rand.N(interval/5) }

// signal is a broadcast event. The zero value is ready for use.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notifyAll closes.
func (s *signal) getChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notifyAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}
