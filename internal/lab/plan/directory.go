package plan

import (
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/observe"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/supply"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// viewDelayPerRelay spaces the updates of the view, whose cost is quadratic in
// the number of relays. It makes the model slightly pessimistic for large clusters.
const viewDelayPerRelay = 4 * time.Millisecond

// startTerm elects a leader that has no soft state.
func (sim *simulation) startTerm() {
	sim.termCount++
	sim.termStartedAt, sim.tracker = sim.now, leader.NewTracker(sim.random)
	if cloud := sim.scenario.Topology.Cloud; cloud != nil {
		sim.planner = autoscale.NewPlanner(autoscale.Settings{
			InstanceRate: sim.convertMbps(cloud.Mbps), Quota: cloud.Quota,
			DisableForecast: sim.options.DisableForecast, DisableCalendar: sim.options.DisableCalendar,
		}, fmt.Sprint(sim.termCount))
	}
}

func (sim *simulation) startCloud() {
	cloud := sim.scenario.Topology.Cloud
	if cloud == nil {
		sim.ledger = provider.NewLedger(provider.Behavior{})
		return
	}
	sim.ledger = provider.NewLedger(supply.NewBehavior(cloud))
	for index := range cloud.Initial {
		id := fmt.Sprint("initial-", index)
		sim.ledger.AddInitial(id)
		sim.addRelay(id, topology.TierCloud, "", cloud.Mbps)
	}
	for index, sale := range sim.scenario.Sales {
		sim.scheduleAt(scenario.Seconds(sale.AnnouncedS), func() {
			id := fmt.Sprint(index)
			sim.state.Sales[id] = state.Sale{
				ID: id, Stream: sale.Channel, ExpectedViewers: sale.ExpectedViewers,
				Opens: startTime.Add(scenario.Seconds(sale.OpensS)), Ends: startTime.Add(scenario.Seconds(sale.EndsS)),
			}
		})
	}
}

func (sim *simulation) advanceDirectory() {
	if sim.tracker == nil {
		return
	}
	if sim.isDue(leader.MaintenanceInterval, 0) {
		sim.runMaintenance()
	}
	if sim.planner != nil && sim.isDue(autoscale.PlanInterval, 0) {
		now := sim.getTime()
		sim.reportBitrates()
		observation := observe.BuildObservation(sim.state, sim.tracker, sim.now-sim.termStartedAt)
		for _, action := range sim.planner.Plan(now, observation, autoscale.Inventory{Instances: sim.ledger.ListInstances(), ListedAt: now}) {
			sim.planner.CompleteAction(now, action, sim.performAction(action))
		}
	}
	if sim.viewChanged && sim.now-sim.viewAt >= viewDelayPerRelay*time.Duration(len(sim.state.Nodes)) {
		sim.publishView()
	}
}

func (sim *simulation) runMaintenance() {
	maintenance := sim.tracker.PlanMaintenance(sim.state, sim.now-sim.termStartedAt)
	sim.state.Apply(state.Command{Maintain: &maintenance})
	sim.viewChanged = sim.viewChanged || len(maintenance.Alive)+len(maintenance.Silent) > 0
}

// commit applies a command that may change which relays are usable.
func (sim *simulation) commit(command state.Command) error {
	sim.viewChanged = true
	return sim.state.Apply(command).Err
}

// publishView gives the running relays the directory's list of nodes.
func (sim *simulation) publishView() {
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	for id, node := range sim.state.Nodes {
		if node.IsActivated() {
			view.Nodes[id] = new(node.Node)
		}
	}
	sim.view, sim.viewChanged, sim.viewAt = view, false, sim.now
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range sim.relays {
		if r.isUp() {
			group.Go(func() error { r.applyView(view); return nil })
		}
	}
	_ = group.Wait() // no goroutine fails
}

func (sim *simulation) exchangeHeartbeat(r *relay) {
	node := sim.state.Nodes[r.node.ID]
	if sim.tracker == nil || node == nil {
		return
	}
	sim.tracker.RecordHeartbeat(node, sim.state.Revision, sim.buildReport(r), true, sim.now-sim.termStartedAt)
	loads := sim.tracker.SampleLoads(r.node.Region)
	if sim.planner != nil {
		if booting := sim.planner.Status().Booting; len(booting) > 0 {
			loads.NextCapacityIn = booting[0].ReadyIn
		}
	}
	r.loads = loads.Expand(sim.getTime())
	r.admission.SetLoads(r.loads)
	r.draining = node.State != topology.StateActive
	r.admission.SetAccepting(!r.draining && !r.sealed)
}

func (sim *simulation) performAction(action autoscale.Action) error {
	id := action.ID
	drain := &state.Drain{NodeID: id, Cause: state.DrainByAutoscaler}
	switch action.Kind {
	case autoscale.Launch:
		return sim.launchInstance(id)
	case autoscale.Bar:
		return sim.state.Apply(state.Command{BarInstance: id}).Err
	case autoscale.Drain:
		return sim.commit(state.Command{StartDrain: drain})
	case autoscale.CancelDrain:
		return sim.commit(state.Command{CancelDrain: drain})
	case autoscale.Remove:
		return sim.state.Apply(state.Command{RemoveInstance: id}).Err
	case autoscale.Terminate:
		sim.ledger.Terminate(id, sim.now)
		if r := sim.relaysByID[id]; r != nil {
			r.removed = true
			sim.stopRelay(r)
		}
	}
	return nil
}

func (sim *simulation) launchInstance(id string) error {
	if err := sim.state.Apply(state.Command{RecordInstance: id}).Err; err != nil {
		return err
	}
	entry, created, err := sim.ledger.Launch(id, sim.now)
	if created && entry.BootDelay != provider.NeverBoots {
		sim.scheduleAt(sim.now+entry.BootDelay, func() {
			if sim.ledger.SetState(id, provider.Running) {
				sim.addRelay(id, topology.TierCloud, "", sim.scenario.Topology.Cloud.Mbps)
			}
		})
	}
	return err
}

// reportBitrates stands in for the origins' reports about the named channels, which alone can have a sale.
func (sim *simulation) reportBitrates() {
	s := sim.scenario
	bitrates := topology.BitrateRange{Lowest: uint64(s.GetBitrate(0)), Highest: uint64(s.GetBitrate(len(s.Renditions) - 1))}
	var report topology.Report
	for _, channel := range sim.streams[:len(s.Channels)] {
		if channel.onAir {
			report.Streams = append(report.Streams, topology.StreamReport{Stream: channel.name, Epoch: 1, Bitrates: bitrates})
		}
	}
	sim.tracker.RecordHeartbeat(&state.Node{Node: topology.Node{ID: "origins", Role: topology.RoleOrigin}}, 0, report, true, sim.now-sim.termStartedAt)
}
