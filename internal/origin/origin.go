// Package origin is one shard of one hall. It fences and admits broadcasts, cuts their chunks into
// segments, shows each segment to relays at once, and reports it to the gateway once it is durable.
//
// Live video never waits for a disk write or for the peer hall. An origin assumes at every start
// that its disk may be old or empty, and package repair fills it in the background.
package origin

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/repair"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Shares of the links' wire rates.
const (
	// ingestShare of the ingress is open to new broadcasts. The rest lets a returning hall catch up.
	ingestShare = 0.85
	// takeoverShare lets a broadcaster on a full origin reopen with higher bitrates.
	takeoverShare = 0.9
	// egressShare is the rate at which writes are paced and up to which subscriptions are admitted.
	egressShare = 0.96
	// directShare of the egress is open to edges that pull without a parent, while the egress is
	// below directCutoffShare.
	directShare       = 0.25
	directCutoffShare = 0.85
	// scrubShare of the ingress rate is the rate at which stored records are read and verified.
	scrubShare = 0.02
	// ackShare is the ingress that TCP acknowledgements take, relative to the egress that they answer.
	ackShare = budget.AckCost / (2 * 1514.0)
)

// Directory is the part of agent.Agent that an origin uses.
type Directory interface {
	GetView() *topology.View
	WatchChanges() <-chan struct{}
}

// Options configures an Origin.
type Options struct {
	Node       topology.Node // ID, Hall, Shard and the link rates
	Keys       *auth.Keys
	FileSystem store.FileSystem
	Store      store.Options // OnDamage is set by the origin
	Logger     *slog.Logger
	Registerer prometheus.Registerer // may be nil
}

// Origin is one running shard.
type Origin struct {
	node      topology.Node
	keys      *auth.Keys
	logger    *slog.Logger
	metrics   *metrics
	directory Directory

	store      *store.Store
	changes    history.ChangeLog
	budget     *repair.Budget
	repairer   *repair.Repairer
	egress     *budget.Limiter
	liveTable  *live.Table
	liveServer *live.Server

	readBatcher   readBatcher
	unsyncedCount atomic.Int64

	mutex       sync.Mutex
	table       table
	liveStreams map[string]*live.Stream // one reference for each stream in table
}

// Open recovers the store. The caller must then call Serve, which closes it.
func Open(options Options) (*Origin, error) {
	damage := repair.NewDamageQueue()
	options.Store.OnDamage = damage.Add
	opened, err := store.Open(options.FileSystem, options.Store, options.Logger)
	if err != nil {
		return nil, err
	}
	o := &Origin{
		node: options.Node, keys: options.Keys, logger: options.Logger, store: opened,
		budget:      repair.NewBudget(options.Node.IngressRate, time.Now()),
		egress:      budget.NewLimiter(egressShare * options.Node.EgressRate),
		liveTable:   live.NewOriginTable(),
		liveStreams: map[string]*live.Stream{},
		readBatcher: readBatcher{conns: map[*link.Conn]struct{}{}},
	}
	o.table = table{
		listener: o, streams: map[string]*broadcastState{},
		limit: ingestShare * options.Node.IngressRate, takeoverLimit: takeoverShare * options.Node.IngressRate,
	}
	o.repairer = repair.New(repair.Options{Store: opened, Budget: o.budget, Damage: damage, OnRepaired: o.applyRepairedRecord, Logger: o.logger})
	o.liveServer = live.NewServer(o.liveTable, live.ServerOptions{Admit: func(request wire.Subscribe, load live.Load) bool {
		return admitSubscription(request, load, o.node.EgressRate)
	}})
	o.metrics = newMetrics(o, options.Registerer)
	return o, nil
}

// admitSubscription ranks lease holders above direct pulls, so that the fallback cannot crowd them out.
func admitSubscription(request wire.Subscribe, load live.Load, egressRate float64) bool {
	usedShare := (load.LeasedRate + load.DirectRate) / egressRate
	if request.Slot == "" {
		return usedShare < directCutoffShare && load.DirectRate < directShare*egressRate
	}
	return usedShare < egressShare || request.Urgent
}

// Serve runs the origin on listener until ctx ends or the store fails, and returns that failure.
func (o *Origin) Serve(ctx context.Context, listener net.Listener, directory Directory) error {
	o.directory = directory
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	liveOptions := link.Options{Keys: o.keys, NodeID: o.node.ID, Limiter: o.egress}
	// Reports are tiny, and a gateway must not take an origin with a full egress queue for a failed one.
	ingestOptions := link.Options{Keys: o.keys, NodeID: o.node.ID, GetStatus: func() uint64 { return uint64(o.budget.GetSpareRate(time.Now())) }}
	repairOptions, historyOptions := liveOptions, liveOptions
	repairOptions.Bulk, repairOptions.Timeout = true, repair.LinkTimeout
	historyOptions.Bulk, historyOptions.Timeout, historyOptions.HeartbeatInterval = true, history.LinkTimeout, history.LinkHeartbeatInterval
	historyServer := &history.Server{Store: o.store, Changes: &o.changes, HasCaughtUp: o.repairer.HasCaughtUp, GetStatus: o.getHistoryStatus}
	relays := []topology.Role{topology.RoleRelay}
	handlers := map[link.Service]link.Handler{
		link.ServiceIngest: {Options: ingestOptions, Roles: relays, Serve: o.serveIngest},
		link.ServiceLive:   {Options: liveOptions, Roles: relays, Serve: o.liveServer.Serve},
		link.ServiceRepair: {Options: repairOptions, Roles: []topology.Role{topology.RoleOrigin}, Serve: historyServer.Serve},
		link.ServiceHistory: {
			Options: historyOptions, Serve: historyServer.Serve,
			Roles: []topology.Role{topology.RoleRelay, topology.RoleOrigin, topology.RoleDirectory, topology.RoleAdmin},
		},
	}
	peerClient := link.Client{
		GetAddress: func() string { return o.findPeer().Address },
		PeerRole:   topology.RoleOrigin, Service: link.ServiceRepair,
		Options: link.Options{Keys: o.keys, NodeID: o.node.ID, Timeout: repair.LinkTimeout},
		Serve: func(conn *link.Conn) {
			// Another origin may have taken over a stale address, and comparing with it proves nothing.
			if conn.PeerID == o.findPeer().ID {
				o.repairer.Serve(ctx, conn)
			}
		},
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { link.Serve(ctx, listener, o.keys, handlers, o.logger) })
	tasks.Go(func() { peerClient.Run(ctx) })
	tasks.Go(func() { repair.RunScrubber(ctx, o.store, scrubShare*o.node.IngressRate, o.logger) })
	o.runControlLoop(ctx)
	cancel()
	tasks.Wait()
	return o.store.Close()
}

// findPeer returns the other hall of this shard, or the zero Node.
func (o *Origin) findPeer() topology.Node {
	if view := o.directory.GetView(); view != nil {
		for _, node := range view.FindOrigins(o.node.Shard) {
			if node != nil && node.Hall != o.node.Hall {
				return *node
			}
		}
	}
	return topology.Node{}
}

// runControlLoop applies views and timeouts until ctx ends or the store fails.
func (o *Origin) runControlLoop(ctx context.Context) {
	ticker := alarm.NewTicker(240 * time.Millisecond)
	defer ticker.Stop()
	defer o.readBatcher.setStreamCount(0)
	var appliedView *topology.View
	var countedEgress float64
	for {
		changed := o.directory.WatchChanges()
		if view := o.directory.GetView(); view != appliedView {
			appliedView = view
			o.applyView(view)
		}
		select {
		case <-ctx.Done():
			return
		case <-o.store.Failed():
			return
		case <-changed:
		case <-ticker.C:
			totalEgress := o.egress.GetTotal()
			o.budget.AddLiveBytes(int(ackShare * (totalEgress - countedEgress)))
			countedEgress = totalEgress
			o.metrics.repairRate.Set(o.budget.GetSpareRate(time.Now()))
			o.mutex.Lock()
			o.table.expire(time.Now())
			streamCount := len(o.table.streams)
			o.mutex.Unlock()
			o.readBatcher.setStreamCount(streamCount)
		}
	}
}

func (o *Origin) applyView(view *topology.View) {
	o.liveServer.FenceView(view)
	for stream, epoch := range view.Terminated {
		o.mutex.Lock()
		endedEpoch := o.table.fenceBelow(stream, epoch+1, wire.StateEnded, time.Now())
		o.mutex.Unlock()
		if endedEpoch != 0 {
			o.appendRecord(history.EncodeMarker(stream, endedEpoch, history.TerminationIndex), func(error) {})
		}
	}
}

// applyRepairedRecord applies a takeover, an end or a segment that only the peer hall was told of.
func (o *Origin) applyRepairedRecord(record *store.Record) {
	sequence := segment.Sequence(record.Sequence)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.table.fenceBelow(record.Stream, sequence.Epoch(), wire.StateInterrupted, time.Now())
	switch sequence.Index() {
	case history.EndIndex:
		o.table.endBroadcast(record.Stream, sequence.Epoch(), time.Now())
	case history.TerminationIndex:
		o.table.fenceBelow(record.Stream, sequence.Epoch()+1, wire.StateEnded, time.Now())
	}
	if state := o.table.streams[record.Stream]; state != nil && sequence.Index() <= history.MaxSegmentIndex {
		state.filter.mutex.Lock()
		defer state.filter.mutex.Unlock()
		state.filter.recordDigestLocked(sequence, record.Digest)
	}
}

// setStatus implements tableListener.
func (o *Origin) setStatus(stream string, status wire.Status) {
	o.logger.Debug("broadcast changed state", "stream", stream, "epoch", status.Broadcast.Epoch, "state", status.State)
	if o.liveStreams[stream] == nil {
		o.liveStreams[stream] = o.liveTable.Acquire(stream)
	}
	if status.State == wire.StateUnknown {
		o.liveStreams[stream].Release()
		delete(o.liveStreams, stream)
		return
	}
	if !status.State.IsOnAir() {
		// The last segments may have come too late to be shown. An index error fails the store by itself.
		last, _, _ := o.store.FindFloor(history.NewKey(store.HashStream(stream), status.Broadcast.Epoch, history.MaxSegmentIndex))
		if segment.Sequence(last).Epoch() == status.Broadcast.Epoch {
			status.LastSequence = segment.Sequence(last)
		}
	}
	o.liveStreams[stream].SetStatus(status)
}

// fence implements tableListener.
func (o *Origin) fence(fenced *attachment, reason string) {
	o.logger.Info("broadcast fenced", "stream", fenced.stream, "epoch", fenced.broadcast.Epoch, "gateway", fenced.conn.PeerID)
	fenced.refuse(o.classifyFence(fenced), reason)
}

// classifyFence tells an operator's order from a takeover. The gateway cannot: its view may be older than this one.
func (o *Origin) classifyFence(fenced *attachment) wire.OpenOutcome {
	if view := o.directory.GetView(); view != nil && fenced.broadcast.Epoch <= view.Terminated[fenced.stream] {
		return wire.OpenTerminated
	}
	return wire.OpenSuperseded
}

func (o *Origin) getHistoryStatus() history.Status {
	return history.Status{CaughtUp: o.repairer.IsInSync(), RepairedRecords: o.repairer.GetRepairedCount(), MaxReads: o.liveServer.GetMaxSendCount()}
}

// GetReport is the origin's topology.Reporter.
func (o *Origin) GetReport(includeStreams bool) topology.Report {
	load := o.liveServer.GetLoad()
	report := topology.Report{
		ParentRate: load.LeasedRate + load.DirectRate, Subscriptions: load.Subscriptions,
		AckBacklog: int(o.unsyncedCount.Load()), Repairing: !o.repairer.IsInSync(), DiskFree: uint64(o.store.GetFreeBytes()),
	}
	isSpaceLow := o.store.IsSpaceLow()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	report.Limit, report.GatewayRate = o.table.limit, o.table.reservedRate
	if !isSpaceLow {
		report.Free = max(report.Limit-report.GatewayRate, 0)
	}
	report.ReserveFree = max(o.node.IngressRate-report.GatewayRate, 0)
	for stream, state := range o.table.streams {
		if !state.State.IsOnAir() {
			continue
		}
		report.Broadcasters++
		if includeStreams {
			report.Streams = append(report.Streams, topology.StreamReport{Stream: stream, Epoch: state.Broadcast.Epoch, Interrupted: state.State == wire.StateInterrupted})
		}
	}
	return report
}
