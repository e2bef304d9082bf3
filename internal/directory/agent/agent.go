// Package agent is a relay's or an origin's side of the directory: it activates the process, renews its leases, and
// keeps the latest view in memory and on disk.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// requestTimeout bounds OpenBroadcast, RenewGrant and RequestDrain, whatever their context allows.
const requestTimeout = 15 * time.Second

// Agent is a node's cached access to the directory. Only its methods that take a context wait for the network.
// It is safe for concurrent use.
type Agent struct {
	*Session // only Run may call the methods that are not safe for concurrent use

	listen       string // config.Node.Listen
	client       *leaderClient
	cache        viewCache
	cachedView   *topology.View // as of New; may be nil
	changes      signal
	wake         chan struct{}
	packsStreams bool // as of the latest reply; owned by Run
	// isSealed is set by the relay's report, and isSealSaved once the cache has that seal.
	isSealed, isSealSaved atomic.Bool

	keys       *auth.Keys // follow the directory's revocations and ticket keys
	ticketKeys *ticketKeyCache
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
		client: newLeaderClient(keys, settings.Replicas, logger),
		cache:  newViewCache(settings.DataDirectory), wake: make(chan struct{}, 1),
		listen: settings.Listen, keys: keys, ticketKeys: newTicketKeyCache(settings.DataDirectory),
	}
	if err := agent.ticketKeys.loadInto(keys); err != nil && !errors.Is(err, os.ErrNotExist) {
		logger.Warn("ignoring the cached ticket key", "error", err)
	}
	description := settings.Describe(keys.Role)
	view, err := agent.cache.loadInitialView(description)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		logger.Warn("ignoring the cached view", "error", err)
	}
	agent.cachedView = view
	agent.Session = NewSession(description, len(settings.Replicas), view, rand.Uint64(), logger)
	agent.listVoucherRecipients, agent.lacksSignedTrust = agent.listMissingVoucherKeys, keys.LacksSignedTrust
	agent.enrollmentAuthority = keys.GetEnrollmentAuthority()
	agent.applyTrust()
	return agent, nil
}

func (a *Agent) applyTrust() {
	if view := a.GetView(); view != nil {
		a.keys.SetTrust(view.Trust)
	}
}

// WatchChanges returns a channel that is closed when the view, the loads or the activation next change.
func (a *Agent) WatchChanges() <-chan struct{} { return a.changes.getChannel() }

// ReportNow sends the next heartbeat without waiting for its interval, for example after sealing.
func (a *Agent) ReportNow() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// OpenBroadcast commits the stream's next epoch and returns its signed grant. It waits through a leader change.
func (a *Agent) OpenBroadcast(ctx context.Context, stream, token string) (string, error) {
	return a.RequestGrant(ctx, protocol.NewOpenRequest(stream, token))
}

// RequestGrant is OpenBroadcast for any request.
func (a *Agent) RequestGrant(ctx context.Context, request protocol.OpenRequest) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var reply protocol.OpenReply
	err := a.client.sellerCalls.callLeader(ctx, protocol.PathOpen, request, &reply)
	if refusal, ok := errors.AsType[*RefusalError](err); ok && refusal.StatusCode == http.StatusGone {
		return "", topology.ErrRevoked
	}
	return reply.Grant, err
}

// RenewGrant returns grant with the stream's present headroom.
func (a *Agent) RenewGrant(ctx context.Context, grant string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var reply protocol.OpenReply
	err := a.client.sellerCalls.callLeader(ctx, protocol.PathRenew, protocol.RenewRequest{Grant: grant}, &reply)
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
	return a.client.drainCalls.callLeader(ctx, protocol.PathDrain, request, &struct{}{})
}

// Run sends heartbeats until ctx ends, and then returns nil. It returns an error only if the directory refuses the
// process's first activation for good, as it does for a sealed cloud instance. reporter is called from one goroutine.
// The process must already listen on config.Node.Listen.
func (a *Agent) Run(ctx context.Context, reporter topology.Reporter) error {
	if file, exitedBootIDs, err := lockBootLog(a.cache.getDirectory(), a.bootID); err != nil {
		a.logger.Warn("cannot record the process's start; its activation by a new leader may be delayed", "error", err)
	} else {
		defer file.Close()
		a.exitedBootIDs = exitedBootIDs
	}
	a.holdsAddress = holdsAddress(ctx, a.listen, a.description.Address)
	var workers sync.WaitGroup
	defer a.client.httpClient.CloseIdleConnections()
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { a.runCacheWriter(ctx, a.cachedView) })
	workers.Go(func() { a.runTicketKeyWriter(ctx) })
	workers.Go(func() { a.runUpgradeTimeWriter(ctx) })
	var pauses diagnosis.PauseMonitor
	workers.Go(func() { pauses.Run(ctx) })
	reportWithPause := func(includeStreams bool) topology.Report {
		report := reporter(includeStreams)
		a.withholdSeal(&report)
		report.Pause = pauses.Check(time.Now())
		return report
	}
	results := make(chan attemptResult)
	for ctx.Err() == nil {
		// A round's attempts are cancelled when it ends.
		roundContext, cancelRound := context.WithCancel(ctx)
		var heartbeat *protocol.Heartbeat
		var encodeOnce func() ([]byte, error)
		err := a.runRound(ctx, reportWithPause, results, func(attempt Attempt) {
			if attempt.Heartbeat != heartbeat {
				heartbeat = attempt.Heartbeat
				encodeOnce = newHeartbeatEncoder(heartbeat, a.packsStreams)
			}
			encode := encodeOnce
			workers.Go(func() { a.client.sendHeartbeat(roundContext, attempt, encode, results) })
		})
		cancelRound()
		if err != nil {
			return err
		}
	}
	return nil
}

// newHeartbeatEncoder returns a function that encodes heartbeat once for all attempts of its round.
func newHeartbeatEncoder(heartbeat *protocol.Heartbeat, packsStreams bool) func() ([]byte, error) {
	return sync.OnceValues(func() ([]byte, error) {
		if packsStreams {
			return protocol.EncodeBody(heartbeat.Pack())
		}
		return protocol.EncodeBody(heartbeat)
	})
}

// runRound waits until a heartbeat is due, and returns once the leader has answered it or its time is over.
func (a *Agent) runRound(ctx context.Context, reporter topology.Reporter, results <-chan attemptResult, startAttempt func(Attempt)) error {
	for ctx.Err() == nil && !a.EndExpiredRound(time.Now()) {
		attempts, deadline := a.Advance(time.Now(), reporter)
		for _, attempt := range attempts {
			startAttempt(attempt)
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(deadline)):
		case <-a.wake:
			a.RequestReport()
		case result := <-results:
			if result.err == nil { // first, so that an activated relay never lacks them
				a.packsStreams = result.reply.AcceptsPackedStreams
				a.applyTicketKeys(result.reply.TicketKeys)
				a.renewCertificate(result.reply.Certificates)
				a.keys.ApplySignedTrust(result.reply.SignedTrust)
			}
			outcome := a.HandleReply(time.Now(), result.attempt, &result.reply, result.err)
			if outcome.HasChanged {
				a.applyTrust()
				a.changes.notifyAll()
			}
			if outcome.IsAnswered {
				a.client.setLeader(a.GetLeaderIndex())
				return outcome.Err
			}
		}
	}
	return nil
}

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
