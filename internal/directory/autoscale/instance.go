package autoscale

import (
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

const (
	// retryDelay separates a failed action from the instance's next one.
	retryDelay = time.Second
	// terminateInterval separates repeated terminations of an instance that stays listed.
	terminateInterval = 10 * time.Second
	// unlistedTimeout is how long a boot that the provider has listed may be missing from its lists. One that it has
	// never listed has the whole boot timeout, since a cloud's lists can be minutes behind its launches.
	unlistedTimeout = 15 * time.Second
	// disappearanceTimeout is how long an activated instance must be both
	// unlisted and silent before its record is removed.
	disappearanceTimeout = time.Minute
	// registrationTimeout is how long a running instance may take to register with a restored directory.
	registrationTimeout = 10 * time.Second
	// maxBootTime bars an instance when no boot has ever been seen to finish.
	maxBootTime = 10 * time.Minute
)

// instance joins the directory's record, the provider's entry and the planner's
// memory of one managed instance. The memory affects timing and never safety,
// so a new leader starts without it.
type instance struct {
	id string
	// record has an empty Phase when the directory has none.
	record Relay
	// state is empty when the provider does not list the instance.
	state provider.State

	// firstSeenAt is the launch time if ownLaunch, else when this planner first saw it.
	firstSeenAt time.Time
	ownLaunch   bool
	// existedAt is the last evidence that it exists: a listing, a launch or a report.
	existedAt      time.Time
	wasListed      bool
	launchFailed   bool
	isThrottled    bool // its launch must be repeated
	drainStartedAt time.Time
	terminatedAt   time.Time
	pendingAction  ActionKind
	retryAt        time.Time
}

// getPhase returns the phase that the instance has once its pending action
// commits. It is for counting only: termination requires the committed phase.
func (i *instance) getPhase() Phase {
	switch {
	case i.pendingAction == Bar || i.state == provider.Dead || !i.terminatedAt.IsZero():
		return Barred
	case i.pendingAction == Launch && i.record.Phase == "":
		return Ordered
	case i.pendingAction == Drain && i.record.Phase == Active:
		return Draining
	case i.pendingAction == CancelDrain && i.record.Phase == Draining:
		return Active
	}
	return i.record.Phase
}

func (i *instance) isIdle(now time.Time) bool { return i.pendingAction == "" && !now.Before(i.retryAt) }

// updateInstances merges the observation and the inventory into p.instances and
// returns them ordered by ID. A relay is managed if the provider has listed it
// or its ID is a launched one.
func (p *Planner) updateInstances(now time.Time, relays []Relay, inventory Inventory) []*instance {
	records, states := map[string]Relay{}, map[string]provider.State{}
	track := func(id string) {
		if p.instances[id] == nil {
			p.instances[id] = &instance{id: id, firstSeenAt: now}
		}
	}
	for _, listed := range inventory.Instances {
		states[listed.ID] = listed.State
		track(listed.ID)
	}
	for _, relay := range relays {
		switch {
		case !relay.Cloud:
			// An owned relay is never managed, even if the provider lists its ID.
			delete(p.instances, relay.ID)
		case IsLaunchedID(relay.ID):
			track(relay.ID)
			fallthrough
		default:
			records[relay.ID] = relay
		}
	}
	var instances []*instance
	for _, id := range slices.Sorted(maps.Keys(p.instances)) {
		i := p.instances[id]
		if i.ownLaunch && i.record.Phase != Active && records[id].Phase == Active {
			p.boots.addSample(now.Sub(i.firstSeenAt))
			i.ownLaunch = false
		}
		i.record, i.state = records[id], states[id]
		i.wasListed = i.wasListed || i.state != ""
		if i.record.Phase == "" && i.state == "" && i.pendingAction == "" {
			delete(p.instances, id)
			continue
		}
		if i.state != "" || i.record.isFresh() || (i.existedAt.IsZero() && i.record.Phase != Ordered) {
			i.existedAt = now
		}
		instances = append(instances, i)
	}
	return instances
}

// planLifecycle returns the step that i needs regardless of demand, if any.
// It is the only source of Terminate and Remove.
func (p *Planner) planLifecycle(now time.Time, i *instance, listedAt time.Time) (kind ActionKind, reason string) {
	phase, listed := i.record.Phase, i.state != ""
	switch {
	case !i.terminatedAt.IsZero():
		// The record stays until the instance is gone, so that it cannot activate while it shuts down.
		if !listed && phase != "" && listedAt.After(i.terminatedAt) {
			return Remove, "terminated"
		}
		if listed && listedAt.Sub(i.terminatedAt) > terminateInterval {
			return Terminate, "still listed after termination"
		}
	case phase == Sealed || phase == Barred:
		return Terminate, string(phase)
	case i.state == provider.Dead:
		return Terminate, "the provider reports it dead"
	case phase == "":
		// The snapshot may be stale, so the commit of Bar decides whether it is an orphan.
		// An unregistered instance that someone else launched is left alone.
		if IsLaunchedID(i.id) {
			return Bar, "listed by the provider with no record"
		}
	case phase == Ordered:
		return p.planOrdered(now, i, listedAt)
	case !listed && listedAt.Sub(i.existedAt) > disappearanceTimeout:
		return Remove, "silent and no longer listed by the provider"
	}
	return "", ""
}

func (p *Planner) planOrdered(now time.Time, i *instance, listedAt time.Time) (kind ActionKind, reason string) {
	bootTimeout := p.boots.getDeadline() * 3 / 2
	if len(p.boots.samples) == 0 {
		bootTimeout = maxBootTime
	}
	switch {
	case i.launchFailed:
		return Bar, "the launch failed"
	case i.isThrottled: // see repeatThrottledLaunches
	case i.existedAt.IsZero() && listedAt.IsZero():
		// A launch could start it on a second host.
		return Bar, "recorded by an earlier leader, and its provider host may be down"
	case i.existedAt.IsZero():
		return Launch, "recorded by an earlier leader and not listed by the provider"
	case i.wasListed && i.state == "" && listedAt.Sub(i.existedAt) > unlistedTimeout:
		return Bar, "no longer listed by the provider"
	case now.Sub(i.firstSeenAt) > bootTimeout:
		return Bar, "boot timeout"
	}
	return "", ""
}

// fleet groups the managed instances by what they contribute.
type fleet struct {
	// serving are active with fresh reports.
	serving []*instance
	// draining are in an automatic drain, with fresh reports.
	draining []*instance
	// faulty are active or draining, and have Relay.IsFaulty.
	faulty []*instance
	// booting are expected to activate; overdue are past the boot deadline.
	booting, overdue []*instance
}

func (p *Planner) classifyInstances(now time.Time, instances []*instance) fleet {
	var f fleet
	deadline := p.boots.getDeadline()
	for _, i := range instances {
		phase, age := i.getPhase(), now.Sub(i.firstSeenAt)
		switch {
		case (phase == Active || phase == Draining) && i.record.isFresh() && i.record.IsFaulty:
			f.faulty = append(f.faulty, i)
		case phase == Active && i.record.isFresh():
			f.serving = append(f.serving, i)
		case phase == Draining && i.record.isFresh() && (i.record.AutomaticDrain || i.pendingAction == Drain):
			f.draining = append(f.draining, i)
		case phase == "" && IsLaunchedID(i.id) && age > registrationTimeout: // without a record it cannot enrol
		case phase == Ordered && age > deadline:
			f.overdue = append(f.overdue, i)
		case phase == Ordered && !i.launchFailed,
			// An initial instance that has not registered yet, or one just activated.
			(phase == "" || phase == Active && !i.record.Reported && !i.record.LeaseExpired) && age <= deadline:
			f.booting = append(f.booting, i)
		}
	}
	slices.SortStableFunc(f.booting, func(a, b *instance) int { return a.firstSeenAt.Compare(b.firstSeenAt) })
	return f
}
