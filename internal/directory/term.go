package directory

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/observe"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// term is one period of leadership. Its proposals fail once the Raft term has changed, so a decision that was made from
// its soft state is never committed by a later leader's authority.
type term struct {
	*server
	number          uint64
	startedAt       time.Time
	end             func()      // may be called repeatedly
	initialized     atomic.Bool // the shard count and the identity are committed
	isJournalMerged atomic.Bool
	autoscaler      *autoscale.Controller // nil if it is off
	// originActivation is held from an origin's check for a vacancy until its activation is applied.
	originActivation sync.Mutex

	// server.mutex guards these.
	tracker *leader.Tracker
	history admin.History
	// reportedPauses has the latest pause of each node that the journal has.
	reportedPauses map[string]topology.Pause
	// contestedAt has, by node, the time at which a second process was last heard.
	contestedAt map[string]time.Duration
	// deferredAt has, by node, when the activation of a new process was last deferred for one that has not reported.
	deferredAt  map[string]time.Duration
	cueRequests cueRequestLog
	outages     health.OutageMeter

	timelineMutex sync.Mutex // taken before server.mutex
	timeline      health.Timeline
	streamCounts  streamCounts
}

func (s *server) newTerm(number uint64) *term {
	t := &term{server: s, number: number, startedAt: time.Now(), tracker: leader.NewTracker(newRandom())}
	t.tracker.Lock = &s.mutex
	t.reportedPauses = map[string]topology.Pause{}
	t.resumeIncidents()
	t.contestedAt, t.deferredAt = map[string]time.Duration{}, map[string]time.Duration{}
	if s.cloud != nil {
		t.autoscaler = autoscale.NewController(newScalingSettings(s.settings.Directory.Cloud), observe.State{Observer: t.observeCluster, Execute: t.execute}, s.cloud, s.logger)
	}
	return t
}

// getTerm returns the current term, or replica.ErrNotLeader.
func (s *server) getTerm() (*term, error) {
	if current := s.term.Load(); current != nil && current.initialized.Load() && !current.mayBeDeposed() {
		return current, nil
	}
	return nil, replica.ErrNotLeader
}

func (t *term) getElapsed() time.Duration { return time.Since(t.startedAt) }

// commit returns after command is applied. The error is the command's own, or says that its outcome is unknown.
func (t *term) commit(ctx context.Context, command state.Command) (state.Result, error) {
	results, err := t.commitAll(ctx, []state.Command{command})
	if err != nil {
		return state.Result{}, err
	}
	return results[0], results[0].Err
}

// commitAll returns the result of each of commands. After an error any of them may have been applied.
func (t *term) commitAll(ctx context.Context, commands []state.Command) ([]state.Result, error) {
	if len(commands) == 0 {
		return nil, nil
	}
	entries := make([][]byte, len(commands))
	for index, command := range commands {
		var err error
		if entries[index], err = t.encodeCommand(command); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := time.Now()
	applied, err := t.node.Propose(ctx, t.number, entries)
	if err != nil {
		return nil, err
	}
	results := make([]state.Result, len(applied))
	for index, result := range applied {
		t.metrics.commitSeconds.Observe(time.Since(start).Seconds())
		results[index] = result.(state.Result)
	}
	return results, nil
}

func (t *term) encodeCommand(command state.Command) ([]byte, error) {
	t.mutex.Lock()
	err := t.state.CheckVersion(command)
	t.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	data, err := state.EncodeCommand(command)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	if size := len(data); size > maxCommandBytes {
		return nil, fmt.Errorf("%w: the command has %d bytes, and the limit is %d",
			state.ErrInvalid, size, maxCommandBytes)
	}
	return data, nil
}

// execute is commit for commands whose only result is their error.
func (t *term) execute(ctx context.Context, command state.Command) error {
	_, err := t.commit(ctx, command)
	return err
}

// runLeader maintains leases and runs the autoscaler until ctx ends.
func (t *term) runLeader(ctx context.Context) {
	for !t.initialized.Load() && ctx.Err() == nil {
		t.initializeCluster(ctx)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	if t.autoscaler != nil && ctx.Err() == nil {
		workers.Go(func() { t.autoscaler.Run(ctx) })
	}
	workers.Go(func() { t.mergeJournals(ctx) })
	workers.Go(func() { t.runObservers(ctx) })
	workers.Go(func() { t.runLeadershipTransfers(ctx) })
	workers.Go(func() { t.runShows(ctx) })
	workers.Go(func() { t.webhooks.Run(ctx, t) })
	ticker := time.NewTicker(leader.MaintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			t.upgradeState(ctx)
			t.boundIssueTimes(ctx)
			t.runMaintenance(ctx)
		}
	}
}

func (t *term) initializeCluster(ctx context.Context) {
	t.mutex.Lock()
	committed, addedCount, isIdentified := t.state.ShardCount, len(t.state.ShardAdditions), t.state.Lineage.DirectoryID != ""
	t.mutex.Unlock()
	configured := t.getConfiguredShardCount()
	if committed == 0 || !isIdentified {
		command := state.Command{Initialize: configured}
		if committed != 0 {
			command = state.Command{Identify: &state.Identity{ClusterID: t.keys.ClusterID, DirectoryID: rand.Text()}}
		}
		if err := t.execute(ctx, command); err != nil {
			t.logger.Warn("cannot commit the cluster's shard count and identity", "error", err)
			time.Sleep(replica.TickInterval)
		}
		return
	}
	if configured > committed || configured < committed-addedCount {
		t.logger.Error("directory.shard_count is ignored, because it applies only to a new cluster; use `vokalo shard grow`", "configured", configured, "committed", committed)
	}
	t.upgradeState(ctx)
	if err := t.commitRecordedRetirements(ctx); err != nil {
		t.logger.Warn("cannot commit the retirements that key_directory records", "error", err)
		time.Sleep(replica.TickInterval)
		return
	}
	t.initialized.Store(true)
}

// upgradeState raises the version of the state to the highest that every replica implements.
func (t *term) upgradeState(ctx context.Context) {
	t.mutex.Lock()
	committed, version := t.state.Version, state.LatestVersion
	t.mutex.Unlock()
	if committed >= version {
		return
	}
	for _, replica := range t.listReplicas() {
		version = min(version, replica.StateVersion)
	}
	if version > committed && t.execute(ctx, state.Command{Upgrade: version}) == nil {
		t.logger.Info("state version raised", "version", version)
	}
}

// boundIssueTimes commits state.Command.BoundIssueTimes once. It takes the latest of the replicas' clocks, since a slow
// one would undo valid revocations.
func (t *term) boundIssueTimes(ctx context.Context) {
	t.mutex.Lock()
	isDue := t.state.HasVersion(state.Version3) && !t.state.HasBoundedIssueTimes
	t.mutex.Unlock()
	if !isDue {
		return
	}
	var now int64
	for _, replica := range t.listReplicas() {
		now = max(now, replica.Time.Unix())
	}
	_ = t.execute(ctx, state.Command{BoundIssueTimes: now}) // the next call repeats it
}

func (t *term) runMaintenance(ctx context.Context) {
	var booting []autoscale.BootingInstance
	if t.autoscaler != nil {
		booting = t.autoscaler.Status().Booting
	}
	queueDelay := t.work.getDelay(classHeartbeat) + t.work.getDelay(classHandshake)
	t.mutex.Lock()
	t.tracker.SetBooting(booting)
	t.tracker.SetQueueDelay(queueDelay)
	maintenance := t.tracker.PlanMaintenance(t.state, t.getElapsed())
	t.tracker.SumReports()
	t.tracker.UpdateLadderStreams(t.state, time.Now())
	t.mutex.Unlock()
	if maintenance.IsEmpty() {
		return
	}
	if err := t.execute(ctx, state.Command{Maintain: &maintenance}); err != nil {
		if !errors.Is(err, context.Canceled) {
			t.logger.Warn("maintenance was not committed", "error", err)
		}
		return
	}
	for _, process := range maintenance.Silent {
		t.logger.Warn("node lease expired", "node", process.NodeID)
	}
	for _, process := range maintenance.Alive {
		t.logger.Info("node is alive again", "node", process.NodeID)
	}
	for _, process := range maintenance.Sealed {
		t.logger.Info("node sealed", "node", process.NodeID)
	}
	if maintenance.AddedShard != 0 {
		t.logger.Info("shard added", "shard", maintenance.AddedShard)
	}
	if moveCount := len(maintenance.Moves); moveCount > 0 {
		t.metrics.slotMoves.Add(float64(moveCount))
		t.logger.Info("slots moved", "count", moveCount, "first", maintenance.Moves[0])
	}
}
