package autoscale

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

const (
	// Capacity is ordered for demand times scaleOutMargin and kept for demand
	// times scaleInMargin. The difference is the hysteresis.
	scaleOutMargin = 1.01
	scaleInMargin  = 1.03
	// scaleInDelay is how long demand must stay low before a drain starts.
	scaleInDelay = 20 * time.Second
	// cancelDelay is how long a boot must be surplus before it is cancelled.
	cancelDelay = 4 * time.Second
	// incompleteTimeout is how long mass silence is taken for the leader's own
	// problem. After it, the planner scales out for the relays that do report.
	incompleteTimeout = 5 * time.Second
	// firstListTimeout is how long a new planner waits for the provider's list. It then orders by the records alone,
	// since its term may end before a slow list does.
	firstListTimeout = time.Second
	// adoptionHold keeps an instance that someone else started for at least as
	// long as it would take to get it back.
	adoptionHold = 90 * time.Second
	// launchBackoff separates probe launches while the provider refuses.
	launchBackoff = 1500 * time.Millisecond
	// These bound the number of throttled launches that are repeated at once.
	minRelaunchWindow, maxRelaunchWindow = 2, 32

	// These many instances are ordered per missing one, because some boots fail. While viewers wait, the slowest
	// boots are not worth waiting for either. The calendar orders early enough for all of them.
	urgentBootHedge, calendarBootHedge = 1.3, 1.2
	// maxBootsPerMissing bounds the spare boots that are kept for the last missing instances.
	maxBootsPerMissing = 3

	// At most one relay in drainShareDivisor, or minConcurrentDrains, drains at
	// once, so most of a viewer's fallbacks stay valid. A drain older than
	// slowDrainAge no longer counts against that bound.
	drainShareDivisor   = 5
	minConcurrentDrains = 4
	slowDrainAge        = 30 * time.Second
)

// Planner turns observations into actions. It reads no clock and does no I/O.
// It is not safe for concurrent use.
type Planner struct {
	settings    Settings
	idPrefix    string
	launchCount int
	startedAt   time.Time // of the first Plan

	instances  map[string]*instance
	boots      bootModel
	forecaster forecaster
	stranded   strandedCapacity
	limits     limitHistory
	// keptCounts holds back the cancellation of boots, and demands holds back drains.
	keptCounts, demands history
	// completeSince and incompleteSince date the current run of complete or
	// incomplete reports; one of them is zero.
	completeSince, incompleteSince time.Time
	// launchRetryAt is nonzero while launches fail, and is the next probe's time.
	launchRetryAt time.Time
	// relaunchWindow is how many throttled launches are repeated at once. It grows with each success and halves with each throttle.
	relaunchWindow int
	// lacksInstances is set while fewer instances serve than the target.
	lacksInstances bool

	actions []Action
	status  Status
}

// NewPlanner returns a planner whose instance IDs contain nonce, which must
// differ from that of every other planner of the cluster, past or present.
func NewPlanner(settings Settings, nonce string) *Planner {
	return &Planner{settings: settings, idPrefix: instanceIDPrefix + nonce + "-", instances: map[string]*instance{}}
}

// Plan returns the actions to start at now. Call it about twice a second, with
// an observation taken after every action that was passed to CompleteAction.
func (p *Planner) Plan(now time.Time, observation Observation, inventory Inventory) []Action {
	p.startedAt = cmp.Or(p.startedAt, now)
	hasList := !inventory.ListedAt.IsZero() || inventory.IsPartial
	if !hasList && (now.Sub(p.startedAt) < firstListTimeout || observation.mayHaveUnrecordedLaunches()) {
		return nil
	}
	p.actions = nil
	instances := p.updateInstances(now, observation.Relays, inventory)
	for _, i := range instances {
		if mayHaveClients := observation.IsUnconfirmed && i.record.Phase == "" && i.state != provider.Dead; mayHaveClients {
			if IsLaunchedID(i.id) {
				i.firstSeenAt = now // it cannot register yet
			}
			continue
		}
		if !hasList && !i.ownLaunch {
			continue // only a list shows whether an earlier leader has launched it
		}
		if kind, reason := p.planLifecycle(now, i, inventory.ListedAt); kind != "" {
			p.startAction(now, i, kind, reason)
		}
	}
	isManaged := func(id string) bool { return p.instances[id] != nil }
	t := sumReports(p.limits.addObservation(now, observation.Relays), isManaged)
	capacity := newCapacityModel(t, p.settings.InstanceRate)
	p.forecaster.addObservation(now, observation.Relays, t)
	if p.trackCompleteness(now, t) {
		p.planCapacity(now, t, observation, p.classifyInstances(now, instances), capacity)
	}
	p.repeatThrottledLaunches(now, instances)
	present := sumReports(observation.Relays, isManaged)
	p.status.Demand, p.status.Capacity = present.demand, present.fixedCapacity+present.rentedCapacity
	p.status.MeasuredBootCount = len(p.boots.samples)
	booting := p.classifyInstances(now, instances).booting
	p.status.Booting = p.estimateArrivals(now, booting, capacity.estimateInstanceLimit(t.rentedCount+len(booting)))
	return p.actions
}

// CompleteAction tells the planner the outcome of an action that Plan returned.
func (p *Planner) CompleteAction(now time.Time, action Action, err error) {
	i := p.instances[action.ID]
	if i == nil {
		return
	}
	i.pendingAction = ""
	if action.Kind == Launch {
		i.isThrottled = errors.Is(err, provider.ErrThrottled)
	}
	switch {
	case action.Kind == Launch && i.isThrottled:
		p.relaunchWindow = max(p.relaunchWindow/2, minRelaunchWindow)
	case err != nil && action.Kind == Launch:
		i.launchFailed, p.launchRetryAt = true, now.Add(launchBackoff)
	case err != nil:
		i.retryAt = now.Add(retryDelay)
	case action.Kind == Launch:
		i.existedAt, p.launchRetryAt = now, time.Time{}
		p.relaunchWindow = min(p.relaunchWindow+1, maxRelaunchWindow)
	case action.Kind == Terminate:
		i.terminatedAt = now
	}
}

// Status describes the latest call of Plan.
func (p *Planner) Status() Status { return p.status }

// isPending reports whether an action of kind is in progress.
func (p *Planner) isPending(kind ActionKind) bool {
	for _, i := range p.instances {
		if i.pendingAction == kind {
			return true
		}
	}
	return false
}

// startAction emits an action unless i is busy, and reports whether it did.
func (p *Planner) startAction(now time.Time, i *instance, kind ActionKind, reason string) bool {
	if !i.isIdle(now) {
		return false
	}
	i.pendingAction = kind
	p.actions = append(p.actions, Action{Kind: kind, ID: i.id, Reason: reason})
	// Terminate and Remove mostly follow from an earlier decision, which says more.
	if kind != Terminate && kind != Remove {
		p.status.LastAction, p.status.LastActionAt = fmt.Sprintf("%s %s: %s", kind, i.id, reason), now
	}
	return true
}

// trackCompleteness reports whether the totals are a basis for scaling out.
func (p *Planner) trackCompleteness(now time.Time, t totals) bool {
	if t.isComplete() {
		p.completeSince, p.incompleteSince = cmp.Or(p.completeSince, now), time.Time{}
		return true
	}
	p.completeSince, p.incompleteSince = time.Time{}, cmp.Or(p.incompleteSince, now)
	// A queue shows that the silent relays have no capacity to offer.
	return t.hasOwnedReports() || t.hasQueue() || t.freshCount > 0 && now.Sub(p.incompleteSince) >= incompleteTimeout
}

// hasCompleteReports reports whether reports have been complete for duration.
func (p *Planner) hasCompleteReports(now time.Time, duration time.Duration) bool {
	return !p.completeSince.IsZero() && now.Sub(p.completeSince) >= duration
}

// need is a rate that capacity is ordered for.
type need struct {
	rate      float64
	source    string
	bootHedge float64
}

// estimateNeed returns the largest of present, forecast and calendar demand.
func (p *Planner) estimateNeed(now time.Time, t totals, calendar calendarDemand) need {
	largest := need{t.demand * scaleOutMargin, "present demand", urgentBootHedge}
	if strandedRate := p.stranded.addObservation(now, t, p.lacksInstances); strandedRate > 0 {
		largest.rate += strandedRate
		largest.source = "present demand, with the free capacity that a standing queue could not use,"
	}
	// While an open sale is filling as announced, the calendar knows better where the ramp ends.
	if !p.settings.DisableForecast && !(calendar.isOpen && calendar.kept > t.demand) {
		forecast := t.demand + p.forecaster.predictGrowth(now, p.boots.estimateRemaining(0, 0.5))
		if forecast > largest.rate {
			largest = need{forecast, "forecast demand", urgentBootHedge}
		}
	}
	if calendar.ordered > largest.rate {
		largest = need{calendar.ordered, fmt.Sprintf("demand of the sale on %q", calendar.stream), calendarBootHedge}
	}
	return largest
}

func (p *Planner) planCapacity(now time.Time, t totals, observation Observation, f fleet, capacity *capacityModel) {
	sales, catalog := observation.Sales, observation.Catalog
	if p.settings.DisableCalendar {
		sales = nil
	}
	lead := p.boots.getDeadline()
	announced := t.estimateCalendarDemand(now, sales, catalog, lead)
	if announced.isOpen && observation.IsAudienceUnknown {
		announced.ordered = 0 // it would count the sale's viewers twice
	}
	need := p.estimateNeed(now, t, announced)
	p.status.NeededCount, p.status.Quota = capacity.countInstances(need.rate), p.settings.Quota
	target := capacity.limitCount(p.status.NeededCount, p.settings.Quota)
	p.status.TargetCount = target
	reason := fmt.Sprintf("%s is %.0f Mbit/s and owned capacity is %.0f Mbit/s, so the target is %d instances",
		need.source, need.rate*8/1e6, t.fixedCapacity*8/1e6, target)
	p.drainFaultyInstances(now, f.faulty)
	servingCount := len(f.serving) + p.cancelDrains(now, f.draining, target-len(f.serving), reason)
	p.lacksInstances = servingCount < target
	p.launchInstances(now, f, int(math.Round(float64(target-servingCount)*need.bootHedge)), reason)

	// Looking twice as far ahead keeps an instance that would be ordered again at once.
	calendar := t.estimateCalendarDemand(now, sales, catalog, 2*lead)
	keptNeed := max(need.rate*scaleInMargin/scaleOutMargin, calendar.kept)
	// The history is of counts, since the owned capacity varies as well as the demand.
	p.keptCounts.addSample(now, float64(capacity.countKeptInstances(keptNeed, p.settings.Quota)), cancelDelay)
	p.demands.addSample(now, t.demand+t.silentLoad, scaleInDelay)
	if p.hasCompleteReports(now, cancelDelay) {
		keptCount := int(p.keptCounts.getMaximumSince(now.Add(-cancelDelay)))
		p.cancelBoots(now, f, countKeptBoots(keptCount, servingCount, need.bootHedge), reason)
	}
	if p.hasCompleteReports(now, scaleInDelay) && !calendar.isUnknown {
		keptNeed = max(keptNeed, p.demands.getMaximumSince(now.Add(-scaleInDelay))*scaleInMargin)
		p.startDrains(now, t, f, len(f.serving)-capacity.countKeptInstances(keptNeed, p.settings.Quota), reason)
	}
}

// countKeptBoots returns how many boots may continue. The spare ones are a share of the whole target, and not of what
// is still missing: the boots that are left are the slow ones, for which the spare ones were ordered.
func countKeptBoots(targetCount, servingCount int, bootHedge float64) int {
	missingCount := targetCount - servingCount
	if missingCount <= 0 {
		return 0
	}
	spareCount := int(math.Ceil(float64(targetCount) * (bootHedge - 1)))
	return min(missingCount+spareCount, maxBootsPerMissing*missingCount) + 1
}

// cancelDrains returns up to missingCount instances to service, the fullest
// first because they have the most handoffs left, and returns how many.
func (p *Planner) cancelDrains(now time.Time, draining []*instance, missingCount int, reason string) int {
	slices.SortStableFunc(draining, func(a, b *instance) int { return cmp.Compare(b.record.Reserved, a.record.Reserved) })
	count := max(0, min(missingCount, len(draining)))
	for _, i := range draining[:count] {
		p.startAction(now, i, CancelDrain, reason)
	}
	return count
}

// launchInstances raises the number of boots to bootCount, as far as the quota allows.
func (p *Planner) launchInstances(now time.Time, f fleet, bootCount int, reason string) {
	count := bootCount - len(f.booting)
	freeQuota := p.settings.Quota - len(p.instances)
	if count > freeQuota && len(p.boots.samples) > 0 {
		for _, i := range f.overdue[:min(len(f.overdue), count-freeQuota)] {
			p.startAction(now, i, Bar, "overdue, and its quota is needed for a replacement")
		}
	}
	count = min(count, freeQuota)
	if count > 0 && !p.launchRetryAt.IsZero() {
		if now.Before(p.launchRetryAt) {
			return
		}
		count, p.launchRetryAt = 1, now.Add(launchBackoff)
	}
	for range count {
		p.launchCount++
		i := &instance{id: fmt.Sprint(p.idPrefix, p.launchCount), firstSeenAt: now, ownLaunch: true}
		p.instances[i.id] = i
		p.startAction(now, i, Launch, reason)
	}
}

// repeatThrottledLaunches keeps an order whose calls came too fast, and sends it at the rate that the provider takes.
func (p *Planner) repeatThrottledLaunches(now time.Time, instances []*instance) {
	allowedCount := p.relaunchWindow
	for _, i := range instances {
		if i.isThrottled && i.getPhase() == Ordered {
			i.firstSeenAt = now // its boot has not begun
			if allowedCount > 0 && (i.pendingAction == Launch || p.startAction(now, i, Launch, "the provider throttled the launch")) {
				allowedCount--
			}
		}
	}
}

// cancelBoots bars surplus boots, the youngest first because they are furthest from ready.
func (p *Planner) cancelBoots(now time.Time, f fleet, keptCount int, reason string) {
	surplus := slices.Concat(f.overdue, f.booting)
	if keptCount > 0 {
		surplus = f.booting[min(keptCount, len(f.booting)):]
	}
	for _, i := range surplus {
		if i.record.Phase == Ordered {
			p.startAction(now, i, Bar, "surplus boot: "+reason)
		}
	}
}

// startDrains drains up to surplusCount instances, the emptiest first.
func (p *Planner) startDrains(now time.Time, t totals, f fleet, surplusCount int, reason string) {
	allowedCount := max(minConcurrentDrains, t.relayCount/drainShareDivisor)
	for _, i := range f.draining {
		if now.Sub(cmp.Or(i.drainStartedAt, i.firstSeenAt)) < slowDrainAge {
			allowedCount--
		}
	}
	remainingCount := min(surplusCount, allowedCount)
	slices.SortStableFunc(f.serving, func(a, b *instance) int { return cmp.Compare(a.record.Reserved, b.record.Reserved) })
	for _, i := range f.serving {
		held := !IsLaunchedID(i.id) && now.Sub(i.firstSeenAt) < adoptionHold
		if remainingCount > 0 && !held && p.startAction(now, i, Drain, reason) {
			i.drainStartedAt = now
			remainingCount--
		}
	}
}

// estimateArrivals spreads the booting instances over the distribution of boot
// times: which one comes first is unknown, but when the k-th comes is not.
func (p *Planner) estimateArrivals(now time.Time, booting []*instance, instanceLimit float64) []BootingInstance {
	var arrivals []BootingInstance
	for index, i := range booting {
		quantile := (float64(index) + 0.5) / float64(len(booting))
		arrivals = append(arrivals, BootingInstance{
			ID: i.id, ReadyIn: p.boots.estimateRemaining(now.Sub(i.firstSeenAt), quantile), Limit: instanceLimit,
		})
	}
	slices.SortStableFunc(arrivals, func(a, b BootingInstance) int { return cmp.Compare(a.ReadyIn, b.ReadyIn) })
	return arrivals
}
