package healthscore

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// A tick that is disturbingDelay late makes the relay unsteady. After faultDelay its clients begin to fail over.
	disturbingDelay = 400 * time.Millisecond
	faultDelay      = 750 * time.Millisecond
	// Disturbing delays that sum to maxStalledTime within evidenceWindow are a fault too.
	maxStalledTime = 2 * faultDelay
	// Within catchUpTime after a pause, the relay has read its sockets and its links.
	catchUpTime = 500 * time.Millisecond

	// The CPU supply has fallen when it is below minSupplyShare of its recent peak, and the clients have recently needed
	// over maxUsedShare of what is left. The relay remembers both peaks with the time constant peakDecayTime, so it
	// also sees a relapse while it is empty.
	minSupplyShare = 0.75
	maxUsedShare   = 0.85
	peakDecayTime  = time.Minute
	// A supply that stays low for maxShortageTime is the relay's new size.
	maxShortageTime = 5 * time.Second

	// Failovers are a fault from minFailoverCount clients and minFailoverShare of the relay's. Clients with slow paths
	// of their own are fewer, and do not fail over together.
	minFailoverCount = 10
	minFailoverShare = 0.5
	// evidenceWindow covers the time from a fault until the hints and the relay's own sockets have both shown it.
	evidenceWindow = 10 * time.Second

	// After hintTimeout of ticks without a hint, a new penalty takes only 1 - blindRelief of the relay's capacity.
	hintTimeout = 4 * time.Second
	blindRelief = 0.5
)

// Evidence is what a relay has measured of itself during one tick.
type Evidence struct {
	// Cores is what the process can count on, and NeededCores what its clients take. Both are 0 if that is unknown.
	Cores, NeededCores float64
	IsShortOfCPU       bool
	// HasCollapsed says that the process can carry less than half of its load.
	HasCollapsed bool
	// CutLinkRate is the new estimate of the link in bytes per second if this tick has lowered it, and otherwise 0.
	CutLinkRate float64
	// HasLoad says that a client or another relay depends on the relay.
	HasLoad bool
	// ClientCount is the number of viewers and sellers. During the tick DepartureCount have left, and ArrivalCount have
	// failed over from other relays.
	ClientCount, DepartureCount, ArrivalCount int
}

// Monitor is a relay's own Score. It is not safe for concurrent use.
type Monitor struct {
	interval   time.Duration
	observedAt time.Time

	score           Score
	faultAt         time.Time // also of a fault for which the relay is not blamed
	evidence        string    // of the latest fault
	hasLostCapacity bool      // during the present penalty
	hasCollapsed    bool      // see MustEvacuate

	peakCores, peakNeededCores float64
	shortSince                 time.Time
	samples                    []sample // of the latest evidenceWindow

	hint        topology.HealthHint
	hintAge     time.Duration // counts ticks, so that the relay's own pause is no outage of the directory
	isConfirmed bool          // the latest hint has allowed for this relay's penalty
}

// sample is the evidence of one tick, or the total of several, in which clientCount is the peak.
type sample struct {
	clientCount, departureCount, arrivalCount int
	stalledTime                               time.Duration
}

// NewMonitor returns a monitor that expects an Observe every interval.
func NewMonitor(interval time.Duration) *Monitor {
	return &Monitor{interval: interval, hintAge: hintTimeout}
}

// Observe updates the score, and reports whether it has found a new fault.
func (m *Monitor) Observe(now time.Time, evidence *Evidence) (isNewFault bool) {
	delay := m.getTickDelay(now)
	m.observedAt = now
	if m.hintAge += m.interval; m.hintAge >= hintTimeout {
		m.hint.FailoverCount, m.hint.IsFaultShared = 0, false
	}
	if delay > disturbingDelay || evidence.IsShortOfCPU {
		m.score.RecordDisturbance(now)
	}
	hasSupplyFallen := m.observeSupply(now, evidence)
	m.classifyShortage(now, evidence, hasSupplyFallen)
	recent := m.addSample(evidence, delay)
	// Clients that lose their own network arrive at every relay as fast as they leave it.
	failoverCount := min(m.hint.FailoverCount, recent.departureCount) - recent.arrivalCount
	hasFailovers := float64(failoverCount) >= max(minFailoverCount, minFailoverShare*float64(recent.clientCount))

	var description string
	switch {
	case delay > faultDelay:
		description = fmt.Sprintf("it did not run for %.1f s", delay.Seconds())
	case delay > disturbingDelay && recent.stalledTime > maxStalledTime:
		description = fmt.Sprintf("it did not run for %.1f s in several short stalls", recent.stalledTime.Seconds())
	case hasSupplyFallen:
		description = fmt.Sprintf("its CPU supply fell to %.2g cores, and its clients needed %.2g",
			evidence.Cores, m.peakNeededCores)
	case evidence.CutLinkRate > 0:
		description = fmt.Sprintf("its link delivered only %.3g Mbit/s", evidence.CutLinkRate*8/1e6)
	case hasFailovers && now.Sub(m.faultAt) > evidenceWindow: // else they follow from the latest fault
		description = fmt.Sprintf("%d of its %d clients failed over to other relays", failoverCount, recent.clientCount)
	default:
		return false
	}
	hasFailedClients := evidence.HasLoad || recent.clientCount > 0
	m.hasLostCapacity = m.hasLostCapacity && m.score.IsPenalized(now) || hasSupplyFallen || evidence.CutLinkRate > 0
	return m.recordFault(now, description, hasFailedClients)
}

func (m *Monitor) getTickDelay(now time.Time) time.Duration {
	if m.observedAt.IsZero() {
		return 0
	}
	return now.Sub(m.observedAt) - m.interval
}

// observeSupply reports whether the relay has lost CPU that its clients needed. A rise of the load is no such loss.
func (m *Monitor) observeSupply(now time.Time, evidence *Evidence) (hasFallen bool) {
	decay := 1 - m.interval.Seconds()/peakDecayTime.Seconds()
	m.peakCores = max(decay*m.peakCores, evidence.Cores)
	m.peakNeededCores = max(decay*m.peakNeededCores, evidence.NeededCores)
	hasFallen = evidence.Cores < minSupplyShare*m.peakCores && maxUsedShare*evidence.Cores < m.peakNeededCores
	switch {
	case !hasFallen:
		m.shortSince = time.Time{}
	case m.shortSince.IsZero():
		m.shortSince = now
	}
	return hasFallen && now.Sub(m.shortSince) < maxShortageTime
}

// classifyShortage precedes the record of the fault.
func (m *Monitor) classifyShortage(now time.Time, evidence *Evidence, hasSupplyFallen bool) {
	keepsRelapsing := m.score.GetLevel(now) >= ReplacementLevel && evidence.IsShortOfCPU
	isCollapse := hasSupplyFallen && (evidence.HasCollapsed || keepsRelapsing)
	m.hasCollapsed = m.hasCollapsed && m.score.GetFactor(now) < DemotionFactor || isCollapse
}

// addSample returns the total of the latest evidenceWindow.
func (m *Monitor) addSample(evidence *Evidence, delay time.Duration) (total sample) {
	if len(m.samples) >= int(evidenceWindow/m.interval) {
		m.samples = m.samples[1:]
	}
	latest := sample{
		clientCount: evidence.ClientCount, departureCount: evidence.DepartureCount, arrivalCount: evidence.ArrivalCount,
	}
	if delay > disturbingDelay && delay <= faultDelay {
		latest.stalledTime = delay
	}
	m.samples = append(m.samples, latest)
	for _, each := range m.samples {
		total.clientCount = max(total.clientCount, each.clientCount)
		total.departureCount += each.departureCount
		total.arrivalCount += each.arrivalCount
		total.stalledTime += each.stalledTime
	}
	return total
}

func (m *Monitor) recordFault(now time.Time, description string, hasFailedClients bool) (isNew bool) {
	m.faultAt = now
	if m.hint.IsFaultShared || !hasFailedClients && m.score.GetLevel(now) == 0 {
		m.score.RecordDisturbance(now)
		return false
	}
	m.evidence = description
	return m.score.RecordFault(now)
}

// SetHint applies the directory's comparison with the other relays. isListed says that it names this relay's penalty.
func (m *Monitor) SetHint(hint *topology.HealthHint, isListed bool) {
	m.hint, m.hintAge, m.isConfirmed = *hint, 0, isListed
	if hint.IsFaultShared {
		m.score.RevokeFault(m.observedAt.Add(-2 * sharedFaultWindow))
	}
}

// IsSteady is Score.IsSteady. A pause counts before the Observe that follows it.
func (m *Monitor) IsSteady(now time.Time) bool {
	return m.getTickDelay(now) <= disturbingDelay && m.score.IsSteady(now)
}

// IsBetweenPauses reports whether the relay has a penalty for pauses alone, and has caught up since the latest.
func (m *Monitor) IsBetweenPauses(now time.Time) bool {
	hasCaughtUp := m.getTickDelay(now) <= disturbingDelay && now.Sub(m.score.GetDisturbanceTime()) >= catchUpTime
	return m.score.IsPenalized(now) && m.MayExceedFactor() && hasCaughtUp
}

// GetFactor returns the share of its capacity that the relay offers, as of the latest Observe.
func (m *Monitor) GetFactor() float64 {
	relief := m.hint.Relief
	if m.hintAge >= hintTimeout && !m.isConfirmed {
		relief = max(relief, blindRelief) // every other relay may have the same fault
	}
	return applyRelief(m.getOwnFactor(), relief)
}

// getOwnFactor is GetFactor before the directory's bounds. After a collapse the slow start begins at DemotionFactor.
func (m *Monitor) getOwnFactor() float64 {
	factor := m.score.GetFactor(m.observedAt)
	if m.hasCollapsed && factor < DemotionFactor {
		return 0
	}
	return factor
}

// MustEvacuate reports whether the relay alone has collapsed for lack of CPU. Even a few viewers would miss segments
// at its relapse, since its links then take most of what is left.
func (m *Monitor) MustEvacuate() bool { return m.hasCollapsed && m.GetFactor() == 0 }

func applyRelief(factor, relief float64) float64 { return 1 - (1-factor)*(1-relief) }

// MayExceedFactor reports whether clients that have lost their relay may use the capacity that the penalty withholds.
// After the next pause they would only move again, but the next fall of the CPU or the link would make all of them late.
func (m *Monitor) MayExceedFactor() bool { return !m.hasLostCapacity }

// HasRecentFault reports whether the relay's level is above 0, as it is until a minute or more after its penalty.
func (m *Monitor) HasRecentFault() bool { return m.score.GetLevel(m.observedAt) > 0 }

// HasRelapsed reports whether the relay has a penalty for more than a single fault.
func (m *Monitor) HasRelapsed() bool {
	return m.score.IsPenalized(m.observedAt) && m.score.GetLevel(m.observedAt) >= RelapseLevel
}

// GetReport returns the relay's part of its heartbeat without WithheldRate, or nil if it has had no recent fault.
func (m *Monitor) GetReport() *topology.HealthReport {
	now := m.observedAt
	report := topology.HealthReport{Factor: m.getOwnFactor(), Level: m.score.GetLevel(now)}
	report.HasRecentFault = !m.faultAt.IsZero() && now.Sub(m.faultAt) < sharedFaultWindow
	if report.Level == 0 && !report.HasRecentFault {
		return nil
	}
	if report.Factor < 1 {
		report.Evidence = m.evidence
	}
	return &report
}
