package admission

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
)

const (
	// A relay that uses over busyCPUShare of its cores asks for only as many redirects as fit below redirectCPUShare.
	// Each costs a second handshake, while a refusal answers the client at once and keeps its connection for a later redirect.
	busyCPUShare     = 0.55
	redirectCPUShare = 0.85
	// Above shortageCPUShare of the cores, handshakes are about to wait. It exceeds redirectCPUShare, so redirects alone do not reach it.
	shortageCPUShare = 0.9
	intakeSmoothing  = 750 * time.Millisecond
	// A join that has waited shortageWait shows a shortage at a lower use too, as when a hypervisor withholds the core.
	shortageWait = 100 * time.Millisecond
	// maxConnectionTime bounds the estimate of a new connection's CPU time, in seconds, which retries inflate.
	maxConnectionTime = 0.005
)

// intakeMeter estimates how many more new connections per second the CPU can answer.
type intakeMeter struct {
	sample                        resource.Sample
	directCount, redirectedCount  float64       // viewer requests on new connections since sample
	directRate, redirectedRate    float64       // smoothed, per second
	cores, usedCores, intakeCores float64       // available; smoothed use in all; smoothed use for handshakes and refusals
	joinWait                      time.Duration // see SetJoinWait
}

// SetJoinWait sets how long the oldest new connection has waited for its handshake or answer; 0 if none waits.
func (c *Controller) SetJoinWait(wait time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.intake.joinWait = wait
}

func (m *intakeMeter) recordRequest(request *ViewerRequest) {
	switch {
	case request.IsRepeated:
	case request.Hops > 0 && !request.Resume:
		m.redirectedCount++
	case request.Waited == 0: // a queued client retries on its connection
		m.directCount++
	}
}

func (m *intakeMeter) observe(sample resource.Sample, cores float64) {
	if elapsed := sample.At.Sub(m.sample.At); elapsed > 0 && !m.sample.At.IsZero() {
		weight := getSmoothingWeight(elapsed, intakeSmoothing)
		smooth := func(rate *float64, amount float64) { *rate += weight * (amount/elapsed.Seconds() - *rate) }
		smooth(&m.directRate, m.directCount)
		smooth(&m.redirectedRate, m.redirectedCount)
		smooth(&m.usedCores, (sample.CPUTime - m.sample.CPUTime).Seconds())
		smooth(&m.intakeCores, (sample.ElasticTime - m.sample.ElasticTime).Seconds())
	}
	m.sample, m.cores, m.directCount, m.redirectedCount = sample, cores, 0, 0
}

// isShortOfCPU reports whether the CPU is nearly saturated, mostly by handshakes and refusals, which optional work would delay.
func (m *intakeMeter) isShortOfCPU() bool {
	isSaturated := m.usedCores > shortageCPUShare*m.cores || m.usedCores > busyCPUShare*m.cores && m.joinWait > shortageWait
	return isSaturated && m.intakeCores > m.usedCores/2
}

// getRedirectRate returns the redirected newcomers per second that the relay can answer, or +Inf if it is not busy.
func (m *intakeMeter) getRedirectRate() float64 {
	if m.usedCores <= busyCPUShare*m.cores || m.intakeCores <= 0 {
		return math.Inf(1)
	}
	if m.isShortOfCPU() {
		return 0
	}
	connectionTime := min(m.intakeCores/(m.directRate+m.redirectedRate), maxConnectionTime)
	return max(m.redirectedRate+(redirectCPUShare*m.cores-m.usedCores)/connectionTime, 0)
}

// getAdvertisedCapacity returns the part of getJoinCapacity that other relays may fill before the next hint.
func (c *Controller) getAdvertisedCapacity() float64 {
	capacity := max(c.getJoinCapacity(), 0)
	if c.meanCost > 0 {
		capacity = min(capacity, c.intake.getRedirectRate()*c.meanCost/spillFactor)
	}
	return capacity
}
