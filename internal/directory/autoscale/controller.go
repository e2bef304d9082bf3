package autoscale

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

const (
	// PlanInterval is the time between two calls of Planner.Plan.
	PlanInterval = 500 * time.Millisecond

	listInterval = 2 * time.Second
	// failureLifetime is how long a failed launch or termination is reported once none is needed.
	failureLifetime = 10 * time.Second
	// commitTimeout bounds one change to the State.
	commitTimeout = 5 * time.Second
	nonceLength   = 8
)

// Controller runs a Planner for one leadership term.
type Controller struct {
	state    State
	provider provider.Provider
	logger   *slog.Logger

	mutex     sync.Mutex
	planner   *Planner
	inventory Inventory
	outcomes  []outcome
	// These are the outcomes of the latest provider call of each kind.
	listError                   error
	lastLaunch, lastTermination outcome
}

// NewController returns a controller with no memory of earlier leaders.
func NewController(settings Settings, state State, cloud provider.Provider, logger *slog.Logger) *Controller {
	nonce := strings.ToLower(rand.Text()[:nonceLength])
	return &Controller{state: state, provider: cloud, logger: logger, planner: NewPlanner(settings, nonce)}
}

// Run scales until ctx ends, and returns when no call is in progress. A
// controller that outlives its leadership does no harm: it terminates only on
// irreversible facts, and the next leader collects an instance that it launches late.
func (c *Controller) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { runPeriodically(ctx, listInterval, func() { c.refreshInventory(ctx) }) })
	runPeriodically(ctx, PlanInterval, func() {
		// The planner has one action per instance outstanding, which bounds the goroutines. A whole order reaches
		// the provider at once, so that it can launch batches.
		for _, action := range c.planActions() {
			group.Go(func() {
				if ctx.Err() == nil {
					c.completeAction(action, PerformAction(ctx, c.state, c.provider, action))
				}
			})
		}
	})
}

// Status returns the latest plan's status. It is safe for concurrent use, and
// may be called while holding a lock that State's methods take.
func (c *Controller) Status() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := c.planner.Status()
	for _, last := range []outcome{c.lastTermination, c.lastLaunch} {
		isRepeated := c.planner.isPending(last.action.Kind) || last.action.Kind == Launch && c.planner.lacksInstances
		if last.err != nil && (isRepeated || time.Since(last.at) < failureLifetime) {
			status.ProviderError = last.err.Error()
		}
	}
	if c.listError != nil {
		status.ProviderError = c.listError.Error()
	}
	return status
}

// PerformAction carries out one action.
func PerformAction(ctx context.Context, state State, cloud provider.Provider, action Action) error {
	commitContext, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	switch action.Kind {
	case Launch:
		if err := state.RecordInstance(commitContext, action.ID); err != nil {
			return fmt.Errorf("record instance: %w", err)
		}
		return cloud.Launch(ctx, action.ID)
	case Bar:
		return state.BarInstance(commitContext, action.ID)
	case Drain:
		return state.StartDrain(commitContext, action.ID)
	case CancelDrain:
		return state.CancelDrain(commitContext, action.ID)
	case Terminate:
		return cloud.Terminate(ctx, action.ID)
	case Remove:
		return state.RemoveInstance(commitContext, action.ID)
	}
	return fmt.Errorf("unknown action kind %q", action.Kind)
}

func runPeriodically(ctx context.Context, interval time.Duration, step func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		step()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func (c *Controller) refreshInventory(ctx context.Context) {
	startedAt := time.Now()
	instances, err := c.provider.List(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.inventory = Inventory{Instances: instances, ListedAt: startedAt}
	} else if errors.Is(err, provider.ErrPartialList) {
		c.inventory.Instances, c.inventory.IsPartial = instances, true
	}
	if err != nil && c.listError == nil && ctx.Err() == nil {
		c.logger.Warn("cannot list cloud instances", "error", err)
	}
	c.listError = err
}

// planActions applies the outcomes that were known before it observes the
// state, so the planner never sees a finished action without its effect.
func (c *Controller) planActions() []Action {
	c.mutex.Lock()
	outcomes, inventory := c.outcomes, c.inventory
	c.outcomes = nil
	c.mutex.Unlock()
	observation := c.state.Observe()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, o := range outcomes {
		c.planner.CompleteAction(o.at, o.action, o.err)
	}
	return c.planner.Plan(time.Now(), observation, inventory)
}

func (c *Controller) completeAction(action Action, err error) {
	attributes := []any{"action", action.Kind, "instance", action.ID, "reason", action.Reason}
	if err != nil {
		c.logger.Warn("autoscaler action failed", append(attributes, "error", err)...)
	} else {
		c.logger.Info("autoscaler action", attributes...)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	completed := outcome{time.Now(), action, err}
	c.outcomes = append(c.outcomes, completed)
	switch action.Kind {
	case Launch:
		c.lastLaunch = completed
	case Terminate:
		c.lastTermination = completed
	}
}

// outcome is a finished action that the planner has not been told about yet.
type outcome struct {
	at     time.Time
	action Action
	err    error
}
