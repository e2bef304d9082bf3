package deterministic

import (
	"context"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/ingest"
	"github.com/vokalo-live/vokalo/internal/origin/repair"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// originProcess connects an origin's cores as package origin does.
type originProcess struct {
	nodeProcess
	hall        *ingest.Hall
	server      *live.Server
	budget      *repair.Budget
	store       *originStore
	changes     history.ChangeLog
	checkpoints *checkpoint.Keeper
	repairer    *repair.Repairer
	feeds       []*history.Feed

	needsErasure bool
	appliedView  *topology.View
}

func startOrigin(n *node) *originProcess {
	self, now := n.description, n.process.Now
	if n.disk.segments == nil {
		n.disk.segments = storetest.NewDisk()
	}
	o := &originProcess{nodeProcess: newNodeProcess(n, origin.EgressShare*self.EgressRate), budget: repair.NewBudget(self.IngressRate, now())}
	o.openDisk()
	table := live.NewOriginTable()
	table.Now = now
	o.hall = ingest.New(ingest.Options{
		Node: self, Keys: n.sim.keys.origin, Store: o.store, LiveTable: table, Now: now, Logger: n.logger,
		GetView: o.agent.GetView, GetEndedEpoch: o.checkpoints.GetEndedEpoch, GetBannedEpoch: o.checkpoints.GetBannedEpoch,
		IsPeerReachable: func() bool { return o.repairer.IsPeerReachable() },
		HandleAttach:    func(rate float64) { o.budget.AddBroadcast(rate, now()) },
		HandleDurable:   func(key store.Key) { o.changes.Add(key, now()) },
	})
	o.repairer = repair.New(repair.Options{
		Store: o.store, Budget: o.budget, Pacer: history.NewPacer(), Damage: repair.NewDamageQueue(),
		OnRepaired: o.hall.ApplyRepairedRecord, OnFences: o.hall.ApplyFences, Checkpoints: o.checkpoints, Logger: n.logger,
	})
	startRepairClient(o)
	o.server = live.NewServer(table, origin.GetServerOptions(self.EgressRate, o.hall.LookUpEnd))
	o.process.Accept, o.process.AfterEvent = o.accept, o.writeLinks
	o.process.Every(ingest.TickInterval, func() {
		o.budget.GetSpareRate(now())
		load := o.server.GetLoad()
		o.hall.Tick(ingest.Observations{
			Resources: o.readResources(), Subscriptions: load.Subscriptions, EgressRate: load.LeasedRate + load.DirectRate, Audiences: o.agent.GetAudiences(),
		})
	})
	o.agent.start(o.getReport, o.applyDirectory)
	return o
}

// openDisk panics if the product cannot recover what it has written.
func (o *originProcess) openDisk() {
	loaded, err := checkpoint.Load(o.disk.segments, o.sim.keys.origin.ClusterID, o.description.Shard, o.logger)
	if err == nil {
		o.store, err = openStore(o)
	}
	if err != nil {
		panic(err)
	}
	o.checkpoints = checkpoint.NewKeeper(checkpoint.Options{
		Shard: o.description.Shard, Disk: o.disk.segments, Store: o.store.Store, Loaded: loaded, Logger: o.logger,
		OnChange: func() { o.process.After(o.sim.drawSyncTime(), o.saveCheckpoint) },
	})
}

func (o *originProcess) saveCheckpoint() {
	if err := o.checkpoints.Save(); err != nil {
		o.sim.addError(o.getName(), err)
	}
	o.needsErasure = true
	o.eraseDeletions()
	o.agent.ReportNow()
}

// eraseDeletions waits until no append is in progress, since store.Store.Erase would block.
func (o *originProcess) eraseDeletions() {
	if !o.needsErasure || o.store.GetQueuedBytes() > 0 {
		return
	}
	o.needsErasure = false
	if err := o.checkpoints.Erase(context.Background(), func() error { return nil }); err != nil {
		o.sim.addError(o.getName(), err)
	}
}

func (o *originProcess) applyDirectory() {
	if o.agent.IsActivated() {
		o.checkpoints.FollowDirectory(o.agent.GetCheckpoint())
	}
	if view := o.agent.GetView(); view != o.appliedView {
		o.appliedView = view
		o.server.FenceView(view)
		o.hall.ApplyView(view)
		o.fences.recordView(view)
	}
}

func (o *originProcess) getReport(includeStreams bool) topology.Report {
	load := o.server.GetLoad()
	report := topology.Report{
		ParentRate: load.LeasedRate + load.DirectRate, Subscriptions: load.Subscriptions,
		Repairing: !o.repairer.IsInSync(), Checkpoint: o.checkpoints.GetReport(),
	}
	o.hall.FillReport(&report, includeStreams)
	return report
}

func (o *originProcess) accept(socket *model.Socket) {
	socket.Receiver = firstMessageReceiver(func(message model.Message) {
		switch hello, isLink := message.Value.(linkHello); {
		case !isLink:
			o.serveRepair(socket)
		case hello.service == link.ServiceLive:
			options := link.Options{Limiter: o.limiter, Timeout: timing.SubscriberTimeout}
			o.serveSubscriber(o.server, o.acceptLink(socket, hello, options))
		default:
			l := o.acceptLink(socket, hello, link.Options{GetStatus: func() uint64 { return o.hall.LimitSpareRate(o.budget.GetSpareRate(o.process.Now())) }})
			gateway := o.hall.AddGateway(l.getPeer().getName(), l)
			l.handler = linkHandler{handleClose: gateway.Close, handleFrame: func(frame wire.Frame) error {
				o.budget.AddLiveBytes(budget.GetWireSize(wire.FrameHeaderSize + len(frame.Body)))
				o.sim.recordForwarded(socket, o.node, frame)
				return gateway.HandleFrame(frame)
			}}
		}
	})
}

// getMaxSendCount covers the node's earlier processes too.
func (o *originProcess) getMaxSendCount() int { return max(o.maxSendCount, o.server.GetMaxSendCount()) }

func (o *originProcess) handleKill(isPowerLoss bool) {
	o.maxSendCount = o.getMaxSendCount()
	o.closeStore()
	if isPowerLoss {
		o.disk.segments = o.disk.segments.CopyAfterPowerLoss(o.sim.Random)
	}
}

func (o *originProcess) closeStore() {
	for _, feed := range o.feeds {
		feed.Close()
	}
	o.store.Close()
}

func (sim *simulation) closeStores() {
	for _, n := range sim.nodes {
		if n.origin != nil {
			n.origin.closeStore()
		}
	}
}
