package deterministic

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

const (
	// A link's load is its highest rate in a second of the last calibrationSeconds without a fault.
	calibrationSeconds = 5
	// A link queues in a second in which minQueuedShare of its bytes wait. Recovery may then add maxRecoveryShare.
	minQueuedShare   = 0.9
	maxRecoveryShare = 0.1
	// That is the mean of budgetSeconds, of which each may reach maxRecoveryPeak. A queue's first second is exempt:
	// a single failover never waits, and no relay has evidence of the queue yet.
	maxRecoveryPeak = 0.2
	budgetSeconds   = 3
)

// SharedLoads sizes the shared links by their load: from the instant From, each has the rate of which its
// recent load is the given share. A share of 0 leaves the link as the scenario has it.
type SharedLoads struct {
	From                    time.Duration
	SiteEgress, SiteIngress float64
	// Region applies to each region's backhaul, which carries what the site and the cloud relays send to its edges.
	Region float64
}

// LinkLoad is one second of a shared link, in wire bytes.
type LinkLoad struct {
	// RecoverySize is the part of CarriedSize that a fault has added; see recovery.go.
	CarriedSize, RecoverySize int
	IsQueueing                bool
}

// sharedLink is a model.SharedLink with its measurements.
type sharedLink struct {
	*model.SharedLink
	name        string
	loadShare   float64
	nominalRate float64
	effects     faultEffects

	recoverySizes [recoveryKindCount]int // in the present second
	// recentLoads has the seconds since the link began to queue.
	recentLoads  []LinkLoad
	carriedSizes []int
	liveSize     int // carried in the previous second, without recovery
}

// network holds the links that hosts share.
type network struct {
	siteEgress, siteIngress *sharedLink
	links                   []*sharedLink
	// The paths from the site and from the cloud to a region's edges, by region.
	sitePaths, cloudPaths   map[string]model.Path
	egressPath, ingressPath model.Path
	recovery                recoveryMeter
}

// startNetwork creates the shared links, unless the run has none.
func (sim *simulation) startNetwork() {
	n, loads := &sim.network, sim.options.Conditions.Loads
	if !sim.scenario.HasSiteLink() && loads == (SharedLoads{}) {
		return
	}
	addLink := func(name string, loadShare float64) *sharedLink {
		added := &sharedLink{SharedLink: sim.NewSharedLink(linkQueueLimit), name: name, loadShare: loadShare}
		n.links = append(n.links, added)
		return added
	}
	n.siteEgress = addLink("site-egress", loads.SiteEgress)
	n.siteEgress.nominalRate = sim.convertMbps(sim.scenario.Topology.SiteMbps)
	n.siteEgress.applyEffects()
	n.siteIngress = addLink("site-ingress", loads.SiteIngress)
	if paths := sim.scenario.Paths; paths != nil {
		for _, link := range []*sharedLink{n.siteEgress, n.siteIngress} {
			link.Delay, link.PacketLossRate = paths.Site.GetOneWayDelay(), paths.Site.LossPercent/100
		}
	}
	n.egressPath = model.Path{n.siteEgress.SharedLink}
	n.ingressPath = model.Path{n.siteIngress.SharedLink}
	n.sitePaths, n.cloudPaths = map[string]model.Path{}, map[string]model.Path{}
	for _, region := range sim.scenario.Topology.Edges.PerRegion {
		backhaul := addLink("backhaul-"+region.Name, loads.Region).SharedLink
		n.sitePaths[region.Name] = model.Path{n.siteEgress.SharedLink, backhaul}
		n.cloudPaths[region.Name] = model.Path{backhaul}
	}
	sim.FindPath = n.findPath
}

func (n *network) findPath(fromHost, toHost *model.Host) model.Path {
	from, to := getParty(fromHost), getParty(toHost)
	isFromSite, isToSite := from.tier.IsInSite(), to.tier.IsInSite()
	switch {
	case isFromSite && isToSite:
		return nil
	case isToSite:
		return n.ingressPath
	case isFromSite && to.tier == scenario.TierEdge:
		return n.sitePaths[to.region]
	case isFromSite:
		return n.egressPath
	case from.tier == scenario.TierCloud && to.tier == scenario.TierEdge:
		return n.cloudPaths[to.region]
	}
	return nil
}

// IsNearlyFull reports whether a link needs 10 s to clear 1 s of backlog.
func (l SharedLoads) IsNearlyFull() bool { return max(l.SiteEgress, l.SiteIngress, l.Region) >= 0.9 }

func (l *sharedLink) applyEffects() {
	l.Rate = l.nominalRate * l.effects.getThrottleFactor(scenario.DirectionBoth)
}

// applySiteFault cuts the site's link in both directions, or throttles its egress.
func (sim *simulation) applySiteFault(index, repetitionIndex int) {
	fault, egress, ingress := &sim.scenario.Faults[index], sim.network.siteEgress, sim.network.siteIngress
	event := &verify.FaultEvent{
		FaultIndex: index, RepetitionIndex: repetitionIndex, Node: string(scenario.TierSite), Start: sim.Now(),
	}
	sim.faultEvents = append(sim.faultEvents, event)
	sim.trace(event.Node, "fault %d: %s", index, fault.Action)
	addCuts := func(count int) {
		if fault.Action == scenario.ActionPartition {
			egress.CutCount += count
			ingress.CutCount += count
		}
		egress.applyEffects()
	}
	egress.effects = append(egress.effects, fault)
	addCuts(1)
	sim.Schedule(sim.Now()+scenario.Seconds(fault.ForS), func() {
		egress.effects = removeItem(egress.effects, fault)
		addCuts(-1)
		sim.trace(event.Node, "fault %d ended", index)
		event.End = sim.Now()
	})
}

// measureSharedLinks runs at the end of every second. It also sizes the links, and checks invariantBudget.
func (sim *simulation) measureSharedLinks() {
	for _, l := range sim.network.links {
		load := LinkLoad{
			CarriedSize: l.CarriedSize,
			IsQueueing:  float64(l.QueuedSize) > minQueuedShare*float64(l.CarriedSize),
		}
		for _, size := range l.recoverySizes {
			load.RecoverySize += size
		}
		if l == sim.network.siteEgress {
			sim.statistics.SiteLoads = append(sim.statistics.SiteLoads, load)
		}
		if l.Rate > 0 {
			sim.checkBudget(l, load)
		}
		l.liveSize = load.CarriedSize - load.RecoverySize
		l.CarriedSize, l.QueuedSize = 0, 0
		clear(l.recoverySizes[:])
		if l.loadShare > 0 {
			sim.resizeLink(l, load)
		}
	}
}

// countSiteBytes returns the numerator of site_bits_ratio. A second at either end of the window counts in proportion.
func (sim *simulation) countSiteBytes() int64 {
	window, _ := sim.scenario.GetSiteWindow() // empty if there is none
	byteCount := 0.0
	for second, load := range sim.statistics.SiteLoads {
		overlapS := min(window.ToS, float64(second+1)) - max(window.FromS, float64(second))
		byteCount += max(0, overlapS) * float64(load.CarriedSize)
	}
	return int64(byteCount)
}

// resizeLink follows the audience's drift, but never what a fault or a queue has changed.
func (sim *simulation) resizeLink(l *sharedLink, load LinkLoad) {
	isAny := func(*scenario.Fault, scenario.Target) bool { return true }
	if load.IsQueueing || sim.wasFaultInEffect(recoveryTime, isAny) {
		l.carriedSizes = nil
		return
	}
	if l == sim.network.siteIngress { // resends outlast recoveryTime
		load.CarriedSize = l.liveSize
	}
	l.carriedSizes = append(l.carriedSizes, load.CarriedSize)
	if count := len(l.carriedSizes); count >= calibrationSeconds && sim.Now() >= sim.options.Conditions.Loads.From {
		l.nominalRate = float64(slices.Max(l.carriedSizes[count-calibrationSeconds:])) / l.loadShare
		l.applyEffects()
	}
}

func (sim *simulation) checkBudget(l *sharedLink, load LinkLoad) {
	carried, added := 100*float64(load.CarriedSize)/l.nominalRate, 100*float64(load.RecoverySize)/l.nominalRate
	getPercent := func(kind recoveryKind) float64 { return 100 * float64(l.recoverySizes[kind]) / l.nominalRate }
	sim.trace(l.name,
		"load carried=%.0f%% duplicates=%.0f%% catch_up=%.0f%% moves=%.0f%% site_viewers=%.0f%% queueing=%v", carried,
		getPercent(recoveryDuplicate), getPercent(recoveryCatchUp), getPercent(recoveryMove),
		getPercent(recoverySiteViewer), load.IsQueueing)
	if !load.IsQueueing {
		l.recentLoads = nil
		return
	}
	if l.recentLoads = append(l.recentLoads, load); len(l.recentLoads) == 1 {
		return
	}
	excess := 0.0
	for _, recent := range l.recentLoads[max(len(l.recentLoads)-budgetSeconds, 1):] {
		excess += float64(recent.RecoverySize) - maxRecoveryShare*float64(recent.CarriedSize)
	}
	share := float64(load.RecoverySize) / float64(load.CarriedSize)
	if share > maxRecoveryPeak || len(l.recentLoads) > budgetSeconds && excess > 0 {
		sim.addBreach(invariantBudget, "%s queued and carried %.0f%% of its rate, and recovery took %.0f%%",
			l.name, carried, added)
	}
}
