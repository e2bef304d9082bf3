// Package origin is one shard of one hall. It connects the decisions of package ingest to links, timers and the store.
//
// Live video never waits for the disk or for the peer hall. An origin assumes at every start
// that its disk may be old or empty, and package repair fills it in the background.
package origin

import (
	"context"
	"errors"
	"fmt"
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
	"github.com/vokalo-live/vokalo/internal/origin/archive"
	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/ingest"
	"github.com/vokalo-live/vokalo/internal/origin/repair"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Shares of the links' wire rates.
const (
	// EgressShare is the rate at which writes are paced and up to which subscriptions are admitted.
	EgressShare = 0.96
	// claimShare of the egress is open to renditions that newcomers add. The rest lets a parent catch up.
	claimShare = 0.9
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
	GetAudiences() map[string]int
	GetInputlessShows() []string
	WatchChanges() <-chan struct{}
}

// Options configures an Origin.
type Options struct {
	Node        topology.Node // ID, Hall, Shard and the link rates
	Keys        *auth.Keys
	FileSystem  store.FileSystem
	Checkpoints CheckpointSource // may be nil
	Store       store.Options    // the callbacks and QueueBytes are set by the origin
	Archive     *ArchiveOptions  // may be nil
	Logger      *slog.Logger
	Registerer  prometheus.Registerer // may be nil
	// ReadResources, if set, replaces the measurement of this process.
	ReadResources func(now time.Time) resource.Sample
}

// Origin is one running shard.
type Origin struct {
	node          topology.Node
	keys          *auth.Keys
	logger        *slog.Logger
	directory     Directory
	readResources func(now time.Time) resource.Sample

	store        *store.Store
	archive      *archive.Archive // may be nil
	checkpoints  *checkpointDriver
	changes      *history.ChangeLog
	outlines     *history.OutlineWriter
	recentReader *repair.RecentReader
	budget       *repair.Budget
	repairer     *repair.Repairer
	peerLag      peerLag
	peerTrust    peerTrust
	pacer        *history.Pacer
	egress       *budget.Limiter
	liveServer   *live.Server
	liveTable    *live.Table

	hall        *ingest.Hall
	readBatcher readBatcher
}

// The write queue holds the burst after a stall of writeQueueTime. The live cache keeps those payloads in memory anyway.
const (
	writeQueueTime     = 2 * time.Second
	maxWriteQueueBytes = 4 << 30
)

// Open recovers the store. The caller must then call Serve, which closes it.
func Open(options Options) (*Origin, error) {
	loaded, err := checkpoint.Load(options.FileSystem, options.Keys.ClusterID, options.Node.Shard, options.Logger)
	if err != nil {
		return nil, err
	}
	damage := repair.NewDamageQueue()
	changes := &history.ChangeLog{}
	options.Store.OnDamage, options.Store.OnFileLoss = damage.Add, damage.RequestComparison
	options.Store.OnChange = func(key store.Key) { changes.Add(key, time.Now()) }
	options.Store.QueueBytes = int64(min(writeQueueTime.Seconds()*options.Node.IngressRate, maxWriteQueueBytes))
	var keeper atomic.Pointer[checkpoint.Keeper]
	var lastArchivedFile atomic.Uint32
	options.Store.KnowsOrders = func() bool { return keeper.Load() != nil && keeper.Load().CheckDeletions() == nil }
	opened, err := store.Open(options.FileSystem, options.getLogOptions(&lastArchivedFile), options.Logger)
	if err != nil {
		return nil, err
	}
	o := &Origin{
		node: options.Node, keys: options.Keys, logger: options.Logger, store: opened, pacer: history.NewPacer(), readResources: options.ReadResources,
		changes: changes, outlines: history.NewOutlineWriter(opened.Append),
		recentReader: repair.NewRecentReader(opened),
		budget:       repair.NewBudget(options.Node.IngressRate, time.Now()),
		egress:       budget.NewLimiter(EgressShare * options.Node.EgressRate),
		readBatcher:  readBatcher{conns: map[*link.Conn]struct{}{}},
	}
	if err := o.openArchive(options, &lastArchivedFile); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	o.checkpoints = newCheckpointDriver(options, opened, o.archive, loaded)
	keeper.Store(o.checkpoints.Keeper)
	o.liveTable = live.NewOriginTable()
	o.hall = ingest.New(ingest.Options{
		Node: o.node, Keys: o.keys, Store: newAsynchronousStore(opened, o.outlines), LiveTable: o.liveTable,
		Now: time.Now, Logger: o.logger, Registerer: options.Registerer,
		GetView:          func() *topology.View { return o.directory.GetView() },
		GetEndedEpoch:    o.checkpoints.GetEndedEpoch,
		GetBannedEpoch:   o.checkpoints.GetBannedEpoch,
		IsDeleted:        opened.IsDeleted,
		IsPeerReachable:  func() bool { return o.repairer.IsPeerReachable() },
		HandleAttach:     func(rate float64) { o.budget.AddBroadcast(rate, time.Now()) },
		HandleDurable:    options.Store.OnChange,
		ReadPeerRecent:   o.recentReader.ReadRecent,
		ListWithArchived: o.getArchiveLister(),
	})
	o.repairer = repair.New(repair.Options{
		Store: opened, Budget: o.budget, Pacer: o.pacer, Damage: damage, OnRepaired: o.hall.ApplyRepairedRecord,
		OnFences: o.hall.ApplyFences, Checkpoints: o.checkpoints.Keeper, Logger: o.logger,
		OnPeerExpiry: o.requestArchiveSweep,
	})
	o.liveServer = live.NewServer(o.liveTable, GetServerOptions(o.node.EgressRate, o.hall.LookUpEnd))
	registerMetrics(o, options.Registerer)
	return o, nil
}

// GetServerOptions returns the options of the server at which relays subscribe to an origin with egressRate.
func GetServerOptions(egressRate float64, handleUnknown func(stream string)) live.ServerOptions {
	return live.ServerOptions{
		Admit: func(request wire.Subscribe, load live.Load) bool {
			return AdmitSubscription(request, load, egressRate)
		},
		AdmitClaim: func(claim live.Claim, load live.Load) wire.ReservationAnswer {
			promisedRate := load.LeasedRate + load.DirectRate + claim.HeldRate
			if promisedRate+claim.Rate > claimShare*egressRate || promisedRate+claim.BurstRate > egressRate {
				return wire.AnswerUpstreamFull
			}
			return wire.AnswerGranted
		},
		HandleUnknown: handleUnknown,
	}
}

// AdmitSubscription ranks lease holders above direct pulls, so that the fallback cannot crowd them out.
func AdmitSubscription(request wire.Subscribe, load live.Load, egressRate float64) bool {
	usedShare := (load.LeasedRate + load.DirectRate) / egressRate
	if request.Slot == "" {
		return usedShare < directCutoffShare && load.DirectRate < directShare*egressRate
	}
	return usedShare < EgressShare || request.MayUseReserve
}

// Serve runs the origin on listener until ctx ends or the store fails, and returns that failure.
func (o *Origin) Serve(ctx context.Context, listener net.Listener, directory Directory) error {
	o.directory, o.peerTrust = directory, peerTrust{startedAt: time.Now(), isOpen: make(chan struct{})}
	o.updatePeerTrust(time.Now())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	liveOptions := link.Options{Keys: o.keys, NodeID: o.node.ID, Limiter: o.egress}
	// Reports are tiny, and a gateway must not take an origin with a full egress queue for a failed one.
	ingestOptions := link.Options{Keys: o.keys, NodeID: o.node.ID, GetStatus: func() uint64 { return o.hall.LimitSpareRate(o.budget.GetSpareRate(time.Now())) }}
	repairOptions, historyOptions := liveOptions, liveOptions
	liveOptions.Timeout = timing.SubscriberTimeout
	repairOptions.Bulk, repairOptions.Timeout = true, repair.LinkTimeout
	historyOptions.Bulk, historyOptions.Timeout, historyOptions.HeartbeatInterval = true, history.LinkTimeout, history.LinkHeartbeatInterval
	historyServer := &history.Server{
		Keys: o.keys, Outlines: o.outlines, LiveTable: o.liveTable,
		Store: o.store, Changes: o.changes, Pacer: o.pacer, HasCaughtUp: o.hasCaughtUp, GetStatus: o.getHistoryStatus,
		MayLackRecords: o.peerLag.mayLackRecords.Load, GetView: o.directory.GetView, GetComparedPeerID: o.repairer.GetComparedPeerID,
		GetCheckpoint: o.checkpoints.Get, WaitForDeletions: o.checkpoints.waitForDeletions,
	}
	if o.archive != nil {
		historyServer.Archive = o.archive.GetView()
	}
	serveHistory := func(class history.Class) func(*link.Conn) {
		return func(conn *link.Conn) {
			if class == history.ClassRepair {
				o.observeRepairClient(conn.PeerID)
			}
			if !o.refusesReader(conn) {
				historyServer.Serve(conn, class)
			}
		}
	}
	relays := []topology.Role{topology.RoleRelay}
	handlers := map[link.Service]link.Handler{
		link.ServiceIngest: {Options: ingestOptions, Roles: relays, Serve: o.serveIngest},
		link.ServiceLive:   {Options: liveOptions, Roles: relays, Serve: o.liveServer.Serve},
		link.ServiceRepair: {Options: repairOptions, Roles: []topology.Role{topology.RoleOrigin}, Serve: serveHistory(history.ClassRepair)},
		link.ServiceHistory: {
			Options: historyOptions, Serve: serveHistory(history.ClassReplay),
			Roles: []topology.Role{topology.RoleRelay, topology.RoleOrigin, topology.RoleDirectory, topology.RoleAdmin},
		},
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { link.Serve(ctx, listener, o.keys, handlers, o.logger) })
	tasks.Go(func() { o.runPeerClient(ctx, func(conn *link.Conn) { o.repairer.Serve(ctx, conn) }) })
	tasks.Go(func() { o.runRecentReader(ctx) })
	tasks.Go(func() { o.runCheckpointTasks(ctx) })
	tasks.Go(func() { repair.RunScrubber(ctx, o.store, o.pacer, scrubShare*o.node.IngressRate, o.logger) })
	var archiveErr error
	if o.archive != nil {
		tasks.Go(func() {
			defer cancel()
			archiveErr = o.runArchive(ctx)
		})
	}
	o.runControlLoop(ctx)
	cancel()
	tasks.Wait()
	return errors.Join(archiveErr, o.store.Close())
}

// runPeerClient keeps a connection to the peer hall until ctx ends.
func (o *Origin) runPeerClient(ctx context.Context, serve func(*link.Conn)) {
	select {
	case <-o.peerTrust.isOpen:
	case <-ctx.Done():
		return
	}
	link.Client{
		GetAddress: func() string { return o.findPeer().Address },
		PeerRole:   topology.RoleOrigin, Service: link.ServiceRepair,
		Options: link.Options{Keys: o.keys, NodeID: o.node.ID, Timeout: repair.LinkTimeout},
		Serve: func(conn *link.Conn) {
			// Another origin may have taken over a stale address, and comparing with it proves nothing.
			if conn.PeerID == o.findPeer().ID {
				serve(conn)
			}
		},
	}.Run(ctx)
}

// runRecentReader ends with ctx, or once the hall has caught up.
func (o *Origin) runRecentReader(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o.runPeerClient(ctx, func(conn *link.Conn) {
		if o.recentReader.Serve(ctx, conn, o.repairer.HasCaughtUp); o.repairer.HasCaughtUp() {
			cancel()
		}
	})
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
	ticker := alarm.NewTicker(ingest.TickInterval)
	defer ticker.Stop()
	defer o.readBatcher.setStreamCount(0)
	meter := resource.NewMeter()
	defer meter.Close()
	resource.LimitCollector(meter.Read(time.Now()))
	readResources := o.readResources
	if readResources == nil {
		readResources = meter.Read
	}
	collector := resource.CollectorTuner{MinPercent: minCollectionPercent, MaxPercent: maxCollectionPercent}
	var appliedView *topology.View
	var countedEgress float64
	for {
		changed := o.directory.WatchChanges()
		o.checkpoints.pollSource()
		o.updatePeerTrust(time.Now())
		if view := o.directory.GetView(); view != appliedView {
			appliedView = view
			o.liveServer.FenceView(view)
			o.hall.ApplyView(view)
		}
		select {
		case <-ctx.Done():
			return
		case <-o.store.Failed():
			return
		case <-changed:
		case <-ticker.C:
			o.peerLag.addObservation(time.Now(), peerObservation{
				isPeerAlive: o.findPeer().Alive, isInSync: o.repairer.IsInSync(), isDiskFull: o.store.IsSpaceExhausted(),
			})
			o.outlines.CloseIdlePages(time.Now())
			totalEgress := o.egress.GetTotal()
			o.budget.AddLiveBytes(int(ackShare * (totalEgress - countedEgress)))
			countedEgress = totalEgress
			o.budget.GetSpareRate(time.Now()) // ends the budget's measurement window when it is due
			load, sample := o.liveServer.GetLoad(), readResources(time.Now())
			collector.Update(sample, minHeapGrowth)
			sample.ElasticTime = o.pacer.GetCPUTime()
			o.pacer.Update(sample.At, o.hall.Tick(ingest.Observations{
				Audiences: o.directory.GetAudiences(), InputlessShows: o.directory.GetInputlessShows(),
				Resources: sample, Disk: o.store.GetActivity(), Subscriptions: load.Subscriptions, EgressRate: load.LeasedRate + load.DirectRate,
			}))
			var report topology.Report
			o.hall.FillReport(&report, false)
			o.readBatcher.setStreamCount(report.Broadcasters)
		}
	}
}

func (o *Origin) getHistoryStatus() history.Status {
	status := history.Status{
		CaughtUp: o.repairer.IsInSync(), RepairedRecords: o.repairer.GetRepairedCount(),
		MaxReads: o.liveServer.GetMaxSendCount(), ProtocolVersion: history.ProtocolVersion, Shard: o.node.Shard,
	}
	o.checkpoints.FillStatus(&status)
	return status
}

// GetReport is the origin's topology.Reporter.
func (o *Origin) GetReport(includeStreams bool) topology.Report {
	load := o.liveServer.GetLoad()
	report := topology.Report{
		ParentRate: load.LeasedRate + load.DirectRate, Subscriptions: load.Subscriptions,
		Repairing: !o.repairer.IsInSync(), DiskFree: uint64(o.store.GetFreeBytes()), WallTime: time.Now().UnixMilli(), Faults: o.listFaults(),
		Checkpoint: o.checkpoints.GetReport(),
	}
	o.hall.FillReport(&report, includeStreams)
	return report
}

func (o *Origin) listFaults() []topology.Fault {
	faults := o.keys.ListFaults(time.Now())
	if o.store.IsSpaceExhausted() {
		faults = append(faults, topology.Fault{Kind: topology.FaultDiskFull, Detail: fmt.Sprintf("has a full disk or quota (%d MB free)", o.store.GetFreeBytes()/1e6)})
	} else if o.store.IsSpaceLow() {
		faults = append(faults, topology.Fault{Kind: topology.FaultDiskLow, Detail: fmt.Sprintf("has a nearly full disk (%d MB free)", o.store.GetFreeBytes()/1e6)})
	}
	if !o.repairer.IsPeerReachable() {
		faults = append(faults, topology.Fault{Kind: topology.FaultPeerUnreachable, Detail: "cannot reach its peer in the other hall"})
	}
	if count := o.store.CountLost(); count > 0 {
		faults = append(faults, topology.Fault{Kind: topology.FaultRecordsLost, Detail: fmt.Sprintf("has %d records that neither hall can read", count)})
	}
	if o.archive != nil {
		faults = append(faults, o.archive.ListFaults()...)
	}
	if !o.repairer.IsComplete() {
		faults = append(faults, topology.Fault{Kind: topology.FaultIncomplete, Detail: "has yet to copy what it lacks from its peer"})
	}
	return faults
}
