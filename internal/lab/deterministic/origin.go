package deterministic

import (
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/ingest"
	"github.com/vokalo-live/vokalo/internal/origin/repair"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// originProcess connects an origin's cores as package origin does.
type originProcess struct {
	nodeProcess
	hall     *ingest.Hall
	server   *live.Server
	budget   *repair.Budget
	writer   *diskWriter
	repairer *repairer

	appliedView *topology.View
}

func startOrigin(n *node) *originProcess {
	self, now := n.description, n.process.Now
	if n.disk.segments == nil {
		n.disk.segments = newSegmentStore()
	}
	o := &originProcess{nodeProcess: newNodeProcess(n, origin.EgressShare*self.EgressRate), budget: repair.NewBudget(self.IngressRate, now())}
	o.writer, o.repairer = newDiskWriter(o), startRepairer(o)
	table := live.NewOriginTable()
	table.Now = now
	o.hall = ingest.New(ingest.Options{
		Node: self, Keys: n.sim.keys.origin, Store: o.writer, LiveTable: table, Now: now, Logger: n.logger,
		GetView: o.agent.GetView, GetEndedEpoch: func(string) uint32 { return 0 }, IsPeerReachable: o.repairer.isPeerReachable,
		HandleAttach: func(rate float64) { o.budget.AddBroadcast(rate, now()) }, HandleDurable: func(store.Key) {},
	})
	o.server = live.NewServer(table, live.ServerOptions{Admit: func(request wire.Subscribe, load live.Load) bool {
		return origin.AdmitSubscription(request, load, self.EgressRate)
	}})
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

func (o *originProcess) applyDirectory() {
	if view := o.agent.GetView(); view != o.appliedView {
		o.appliedView = view
		o.server.FenceView(view)
		o.hall.ApplyView(view)
		o.fences.recordView(view)
	}
}

func (o *originProcess) getReport(includeStreams bool) topology.Report {
	load := o.server.GetLoad()
	report := topology.Report{ParentRate: load.LeasedRate + load.DirectRate, Subscriptions: load.Subscriptions, Repairing: !o.repairer.isInSync()}
	o.hall.FillReport(&report, includeStreams)
	return report
}

func (o *originProcess) accept(socket *model.Socket) {
	socket.Receiver = firstMessageReceiver(func(message model.Message) {
		switch hello, isLink := message.Value.(linkHello); {
		case !isLink:
			o.serveRepair(socket, message.Value.(*repairRequest))
		case hello.service == link.ServiceLive:
			o.serveSubscriber(o.server, o.acceptLink(socket, hello, link.Options{Limiter: o.limiter}))
		default:
			l := o.acceptLink(socket, hello, link.Options{GetStatus: func() uint64 { return o.hall.LimitSpareRate(o.budget.GetSpareRate(o.process.Now())) }})
			gateway := o.hall.AddGateway(l.getPeer().getName(), l)
			l.handler = linkHandler{handleClose: gateway.Close, handleFrame: func(frame wire.Frame) error {
				o.budget.AddLiveBytes(budget.GetWireSize(wire.FrameHeaderSize + len(frame.Body)))
				return gateway.HandleFrame(frame)
			}}
		}
	})
}

// getMaxSendCount covers the node's earlier processes too.
func (o *originProcess) getMaxSendCount() int { return max(o.maxSendCount, o.server.GetMaxSendCount()) }

func (o *originProcess) handleKill(isPowerLoss bool) {
	o.maxSendCount = o.getMaxSendCount()
	o.writer.interrupt(isPowerLoss)
}
