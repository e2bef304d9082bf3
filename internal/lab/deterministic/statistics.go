package deterministic

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Statistics describe the queue and the fleet. They explain a run and decide nothing.
type Statistics struct {
	// BacklogCounts has, for each second, the old segments that broadcasters hold.
	BacklogCounts []int

	// Waits has the time to admission of each viewer that was refused at least once. For NeverServedCount of
	// them, who left or gave up first, it is their whole stay.
	Waits            []time.Duration
	NeverServedCount int
	// RequestCount counts viewers' first attempts, redirects, retries and resumes.
	RequestCount                                int
	ViewerHandoffCount, BroadcasterHandoffCount int
	LaunchCount                                 int
	// ResolutionChangeCount counts those of stock encoders.
	ResolutionChangeCount int
	// PartialWriteCount counts the writes to viewers that a send buffer did not take whole.
	PartialWriteCount int
	// SlowestDrain is the longest time that a relay spent in one drain, in whole seconds.
	SlowestDrain time.Duration
	// LoweredCounts has, for each second, the admitted viewers that run below their requested rendition.
	LoweredCounts []int
	// UnrestoredCounts has, for each second, the viewers that run below a rendition that their session has had.
	UnrestoredCounts []int
	// SiteLoads has each second's load of the site's uplink, if that is limited.
	SiteLoads []LinkLoad

	drainTimes map[string]time.Duration
}

func (s *Statistics) recordWait(wait time.Duration, isServed bool) {
	s.Waits = append(s.Waits, wait)
	if !isServed {
		s.NeverServedCount++
	}
}

// takeSample runs at the end of every second.
func (sim *simulation) takeSample() {
	s, loweredCount, unrestoredCount := &sim.statistics, 0, 0
	for _, v := range sim.viewers {
		if !v.IsAdmitted {
			continue
		}
		v.highestRendition = max(v.highestRendition, v.rendition)
		if v.rendition < v.highestRendition {
			unrestoredCount++
		}
		if v.rendition < int(v.planned.Rendition) {
			loweredCount++
		}
	}
	s.UnrestoredCounts = append(s.UnrestoredCounts, unrestoredCount)
	s.LoweredCounts, s.LaunchCount = append(s.LoweredCounts, loweredCount), 0
	for _, entry := range sim.ledger.Entries() {
		if !entry.Initial {
			s.LaunchCount++
		}
	}
	for _, n := range sim.nodes {
		if sim.isTracing() && n.relay != nil && n.isUp() {
			n.relay.traceLoad()
		}
	}
	if t := sim.findTerm(); t != nil {
		drainTimes := map[string]time.Duration{}
		for id, record := range t.state.Nodes {
			if record.State == topology.StateDraining {
				drainTimes[id] = s.drainTimes[id] + time.Second
				s.SlowestDrain = max(s.SlowestDrain, drainTimes[id])
			}
		}
		s.drainTimes = drainTimes
	}
}

// traceLoad writes the relay's report, with rates as percentages of its link.
func (r *relayProcess) traceLoad() {
	report, percent := r.GetReport(false), 100/r.description.EgressRate
	r.sim.trace(r.getName(), "load viewers=%d/%.0f%% gateway=%d/%.0f%% parent=%d/%.0f%% free=%.0f%% reserve_free=%.0f%% reserve_used=%.0f%% queued=%d delay=%v",
		report.Viewers, percent*report.ViewerRate, report.Broadcasters, percent*report.GatewayRate, report.Subscriptions, percent*report.ParentRate,
		percent*report.Free, percent*report.ReserveFree, percent*report.ReserveUsed, report.QueuedViewers, report.DeliveryDelay.Round(time.Millisecond))
	if report.SiteLink != nil {
		r.sim.trace(r.getName(), "site link %+v", *report.SiteLink)
	}
}
