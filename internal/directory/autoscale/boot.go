package autoscale

import (
	"slices"
	"time"
)

const (
	maxBootSamples = 64
	// minBootSamples is how many measured boots replace priorBootTimes in estimates.
	minBootSamples = 8
	// bootSlack is added to the longest boot, for the relay to start and register.
	bootSlack = 4 * time.Second
	// A boot that is slower than all known ones is expected to take its age divided by overdueDivisor more.
	overdueDivisor = 8
)

// priorBootTimes is the assumed distribution, ascending, until boots are measured.
var priorBootTimes = []time.Duration{
	40 * time.Second, 50 * time.Second, 60 * time.Second, 70 * time.Second, 80 * time.Second, 90 * time.Second,
}

// bootModel learns the time from launch to activation.
type bootModel struct {
	samples []time.Duration // oldest first
}

func (m *bootModel) addSample(bootTime time.Duration) {
	m.samples = append(m.samples, bootTime)
	if len(m.samples) > maxBootSamples {
		m.samples = m.samples[1:]
	}
}

// getDeadline returns the age by which a healthy instance is active. It never
// falls below the prior: slow boots are the ones that get cancelled, so the
// samples underestimate the tail.
func (m *bootModel) getDeadline() time.Duration {
	return slices.Max(slices.Concat(priorBootTimes, m.samples)) + bootSlack
}

// contradictsPrior reports whether the fastest measured boot is outside the range of priorBootTimes. Otherwise the first few
// samples do not replace the prior, because they are the fastest boots of their order.
func (m *bootModel) contradictsPrior() bool {
	return len(m.samples) > 0 && (slices.Min(m.samples) < priorBootTimes[0]-bootSlack || slices.Min(m.samples) > slices.Max(priorBootTimes)+bootSlack)
}

// estimateRemaining returns the given quantile, in [0, 1), of the remaining
// boot time of an instance that was launched age ago.
func (m *bootModel) estimateRemaining(age time.Duration, quantile float64) time.Duration {
	bootTimes := slices.Clone(m.samples)
	if !m.contradictsPrior() && (len(bootTimes) < minBootSamples || slices.Max(bootTimes) <= age) {
		bootTimes = append(bootTimes, priorBootTimes...)
	}
	bootTimes = slices.DeleteFunc(bootTimes, func(bootTime time.Duration) bool { return bootTime <= age })
	if len(bootTimes) == 0 {
		return max(bootSlack, age/overdueDivisor)
	}
	slices.Sort(bootTimes)
	return bootTimes[int(quantile*float64(len(bootTimes)))] - age
}
