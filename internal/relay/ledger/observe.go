package ledger

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
)

// TickInterval is how often Ledger.Observe expects to be called.
const TickInterval = 250 * time.Millisecond

const (
	// maxWriteLag is how long a segment may wait for its turn before sessions count as late. A full link needs 1 s.
	maxWriteLag = 1250 * time.Millisecond
	// With fullLinkShare of the link reserved, a short backlog is enough for maxWriteLag.
	fullLinkShare = 0.85
	// A relay that has sent keptUpShare of its reserved rate for egressTickCount ticks is not falling behind, since
	// reservations exceed the traffic by more than the rest.
	keptUpShare     = 0.98
	egressTickCount = 3
	// maxTickDelay beyond TickInterval means that the whole process is behind schedule.
	maxTickDelay = 400 * time.Millisecond
	// The process counts on minOwnCoreShare of its cores, even if its limit falls below what transcodes hold.
	minOwnCoreShare = 0.25

	// A relay that uses over busyCPUShare of its cores asks for only as many redirects as fit below redirectCPUShare.
	// Each costs a second handshake, while a refusal answers the client at once and keeps its connection.
	busyCPUShare     = 0.55
	redirectCPUShare = 0.85
	// Above saturatedCPUShare of the cores, handshakes are about to wait. Redirects alone do not reach it.
	saturatedCPUShare = 0.9
	intakeSmoothing   = 750 * time.Millisecond
	// maxConnectionTime bounds the estimate of a new connection's CPU time, in seconds, which retries inflate.
	maxConnectionTime = 0.005
)

// Evidence is what a relay has measured during one tick.
type Evidence struct {
	Delivery  Delivery        // of every viewer's socket
	Resources resource.Sample // the zero value for a relay that only its link limits
	SentSize  float64         // wire bytes since the relay's start
	// IsIsolated says that the relay reaches no upstream, or that most of its subscribers hear it late.
	IsIsolated bool
	// AreLinksClear says that the relay's heartbeats meet no standing queue or heavy loss, which a full link would give
	// them.
	AreLinksClear bool
}

// Estimates are the result of Ledger.Observe.
type Estimates struct {
	LinkRate, PacingRate float64
	// IsLinkSuspect asks for a prompt Evidence.AreLinksClear, since viewers are late.
	IsLinkSuspect bool
	Usage         resource.Usage
	Cores         float64 // that the relay can count on
	IntakeCores   float64 // of which handshakes and refusals may use what is left
	RefusalCores  float64 // for which retry hints are sized; less than IntakeCores on a shared host
}

// Observe updates the estimate of each resource.
func (l *Ledger) Observe(now time.Time, evidence *Evidence) Estimates {
	isTickLate := l.isTickLate(now)
	measuredLoad := l.replay.takeLoad(l.getLoad(), now.Sub(l.observedAt))
	l.observedAt = now
	l.expireHolds(now)
	l.acceptedRate = min(l.acceptedRate, l.GetReserved())
	l.isLate = evidence.Delivery.WriteLag > maxWriteLag

	sample := evidence.Resources
	l.coreLimit = sample.CoreLimitWithChildren
	if childCores := l.totals[KindTranscode].Cores; childCores > 0 {
		sample.CoreLimit = min(sample.CoreLimit, max(l.coreLimit-childCores, minOwnCoreShare*sample.CoreLimit))
	}
	// A backlog of resumes, or of segments that came late, makes writes late too. Shedding viewers for it would only
	// fill the others' reserves.
	liveSize := evidence.SentSize - l.GetRecordingSize()
	isCatchingUp := l.egress.observe(now, liveSize) > keptUpShare*l.GetReserved()
	isLinkTheCause := l.GetReserved() > fullLinkShare*l.link.rate && l.resources.HasSpareCores(sample)
	mayLackCPU := l.isLate && !isCatchingUp && !isLinkTheCause
	condition := l.resources.Observe(sample, measuredLoad, mayLackCPU || isTickLate)
	estimates := Estimates{
		Usage: l.resources.GetUsage(l.getLoad()), Cores: l.resources.GetCores(),
		IntakeCores: l.resources.GetCoresForElasticWork(), RefusalCores: l.resources.GetSustainableCores(),
	}
	l.intake.observe(evidence.Resources, estimates.IntakeCores)

	l.isShortOfCPU = condition == resource.Starved && (mayLackCPU || estimates.Usage.CPU > 1)
	viewers := l.GetViewerTotal()
	estimates.LinkRate = l.link.observe(now, &linkEvidence{
		Delivery: evidence.Delivery, isIsolated: evidence.IsIsolated, isVoid: isTickLate || l.isShortOfCPU,
		areLinksClear: evidence.AreLinksClear,
		reserved:      l.GetReserved(), viewerRate: viewers.Rate, hasFewViewers: viewers.Count < minViewerCount,
	})
	estimates.PacingRate = l.link.pacingRate
	estimates.IsLinkSuspect = viewers.Count >= minViewerCount && now.Sub(l.link.suspectAt) < impairmentTime
	isCut := l.link.rate < l.link.configuredRate
	l.mayBeCut = estimates.IsLinkSuspect && !evidence.AreLinksClear && !isCut
	return estimates
}

func (l *Ledger) isTickLate(now time.Time) bool {
	return !l.observedAt.IsZero() && now.Sub(l.observedAt) > TickInterval+maxTickDelay
}

// RecordConnection counts a viewer's new connection. isRedirected says that another relay has sent the newcomer here.
func (l *Ledger) RecordConnection(isRedirected bool) {
	l.intake.connectionCount++
	if isRedirected {
		l.intake.redirectedCount++
	}
}

// egressMeter has the latest readings of the bytes sent for live streams, oldest first.
type egressMeter [egressTickCount]struct {
	at   time.Time
	size float64
}

// observe returns the rate since the oldest reading, which is near 0 until the meter is full.
func (m *egressMeter) observe(now time.Time, sentSize float64) (rate float64) {
	rate = (sentSize - m[0].size) / now.Sub(m[0].at).Seconds()
	copy(m[:], m[1:])
	m[egressTickCount-1].at, m[egressTickCount-1].size = now, sentSize
	return rate
}

// intakeMeter measures the work for clients that are not admitted, which has no entry and gets what the entries leave.
type intakeMeter struct {
	sample                           resource.Sample
	connectionCount, redirectedCount float64 // since sample
	cores                            float64

	// Moving averages.
	connectionRate, redirectedRate float64
	usedCores, intakeCores         float64 // by the whole process, and by handshakes and refusals
}

func (m *intakeMeter) observe(sample resource.Sample, cores float64) {
	if elapsed := sample.At.Sub(m.sample.At); elapsed > 0 && !m.sample.At.IsZero() {
		weight := GetSmoothingWeight(elapsed, intakeSmoothing)
		smooth := func(rate *float64, amount float64) { *rate += weight * (amount/elapsed.Seconds() - *rate) }
		smooth(&m.connectionRate, m.connectionCount)
		smooth(&m.redirectedRate, m.redirectedCount)
		smooth(&m.usedCores, (sample.CPUTime - m.sample.CPUTime).Seconds())
		smooth(&m.intakeCores, (sample.ElasticTime - m.sample.ElasticTime).Seconds())
	}
	m.sample, m.cores = sample, cores
	m.connectionCount, m.redirectedCount = 0, 0
}

func (m *intakeMeter) isSaturated() bool { return m.usedCores > saturatedCPUShare*m.cores }

// GetSmoothingWeight returns the weight of a sample that covers elapsed, in a moving average with timeConstant.
func GetSmoothingWeight(elapsed, timeConstant time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
}
