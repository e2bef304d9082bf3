package deterministic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/observe"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/supply"
)

// startCloud adds the initial instances, and schedules the calendar's entries.
func (sim *simulation) startCloud() {
	cloud := sim.scenario.Topology.Cloud
	if cloud == nil {
		sim.ledger = provider.NewLedger(provider.Behavior{})
		return
	}
	sim.ledger = provider.NewLedger(supply.NewBehavior(cloud))
	for index := range cloud.Initial {
		id := fmt.Sprintf("cloud-%d", index+1)
		sim.ledger.AddInitial(id)
		sim.addInstance(id)
	}
	for index, sale := range sim.scenario.Sales {
		addition := &state.SaleAddition{Now: model.Epoch, Sale: state.Sale{
			ID: fmt.Sprint(index), Stream: sale.Channel, ExpectedViewers: sale.ExpectedViewers,
			Opens: model.Epoch.Add(scenario.Seconds(sale.OpensS)), Ends: model.Epoch.Add(scenario.Seconds(sale.EndsS)),
		}}
		sim.Schedule(scenario.Seconds(sale.AnnouncedS), func() {
			sim.commitAsOperator(state.Command{AddSale: addition}, func(err error) {
				if err != nil {
					sim.addError("operator", err)
				}
			})
		})
	}
}

func (sim *simulation) addInstance(id string) *node {
	cloud := sim.scenario.Topology.Cloud
	sim.bootedAt[id] = sim.Now()
	return sim.addRelay(id, scenario.TierCloud, "", cloud.Mbps, cloud.CPUCores)
}

// cloudProvider implements provider.Provider.
type cloudProvider struct{ *simulation }

func (p cloudProvider) Launch(_ context.Context, id string) error {
	entry, isCreated, err := p.ledger.Launch(id, p.Now())
	if isCreated && entry.BootDelay != provider.NeverBoots {
		p.Schedule(p.Now()+entry.BootDelay, func() {
			if p.ledger.SetState(id, provider.Running) {
				p.addInstance(id).start()
			}
		})
	}
	return err
}

func (p cloudProvider) List(context.Context) ([]provider.Instance, error) {
	return p.ledger.ListInstances(), nil
}

func (p cloudProvider) Terminate(_ context.Context, id string) error {
	if instance := p.nodesByName[id]; instance == nil {
		p.ledger.Terminate(id, p.Now())
	} else {
		p.ledger.Terminate(id, p.Now()+removalDelay)
		instance.scheduleRemoval(instance.remove)
	}
	return nil
}

// autoscaler drives one term's autoscale.Planner.
type autoscaler struct {
	*term
	planner   *autoscale.Planner
	inventory autoscale.Inventory
}

var errCommitPending = errors.New("the command has been proposed")

func startAutoscaler(t *term) *autoscaler {
	const listInterval = 2 * time.Second
	sim, cloud := t.sim, t.sim.scenario.Topology.Cloud
	a := &autoscaler{term: t, planner: autoscale.NewPlanner(autoscale.Settings{
		InstanceRate: sim.convertMbps(cloud.Mbps), Quota: cloud.Quota,
		DisableForecast: sim.options.DisableForecast, DisableCalendar: sim.options.DisableCalendar,
	}, fmt.Sprintf("%x", sim.Random.Uint32()))}
	list := func() {
		a.inventory = autoscale.Inventory{Instances: sim.ledger.ListInstances(), ListedAt: t.process.Now()}
	}
	list()
	t.repeat(listInterval, list)
	t.repeat(autoscale.PlanInterval, func() {
		if t.isServing() {
			for _, action := range a.planner.Plan(t.process.Now(), observe.BuildObservation(t.state, t.tracker, t.getElapsed()), a.inventory) {
				a.performAction(action, nil)
			}
		}
	})
	return a
}

// performAction runs autoscale.PerformAction without blocking. An action commits at most one command, as its first
// step, so the first run stops there, and a second one continues with the result in committed.
func (a *autoscaler) performAction(action autoscale.Action, committed *state.Result) {
	directory := observe.State{Execute: func(_ context.Context, command state.Command) error {
		if committed != nil {
			return committed.Err
		}
		a.commit(command, func(result state.Result) { a.performAction(action, &result) })
		return errCommitPending
	}}
	if err := autoscale.PerformAction(context.Background(), directory, cloudProvider{a.sim}, action); !errors.Is(err, errCommitPending) {
		a.logger.Info("autoscaler action", "action", action.Kind, "instance", action.ID, "reason", action.Reason, "error", err)
		a.planner.CompleteAction(a.process.Now(), action, err)
	}
}
