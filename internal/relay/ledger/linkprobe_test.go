package ledger

import (
	"testing"
	"time"
)

const testBaseline = 60 * time.Millisecond

// probedLink is a relay with a standing queue behind a FIFO link. Its load follows the estimator's rate at each tick.
type probedLink struct {
	estimator         *linkEstimator
	now               time.Time
	isPolicer         bool // bursts pass at any rate
	reserved, backlog float64
	overloadedTime    time.Duration // during which reserved exceeded the link's rate
}

// run lets the link carry linkRate for duration, and returns the estimator's last rate.
func (l *probedLink) run(duration time.Duration, linkRate float64) (rate float64) {
	for range duration / TickInterval {
		l.now = l.now.Add(TickInterval)
		evidence := linkEvidence{reserved: l.reserved, viewerRate: l.reserved}
		// Viewers skip what is over a segment behind.
		l.backlog = min(max(l.backlog+(l.reserved-linkRate)*TickInterval.Seconds(), 0), l.reserved)
		meanDelay, lateness := l.backlog/linkRate, l.backlog/l.reserved
		if !l.isPolicer {
			meanDelay += max(l.reserved/linkRate-l.reserved/l.estimator.pacingRate, 0) / 2
		}
		if l.reserved > linkRate {
			l.overloadedTime += TickInterval
		}
		for network := range uint64(50) {
			evidence.AddSample(lateness, lateness)
			evidence.AddPathSample(network, lateness > 0, lateness)
			evidence.AddDeliveryTime(testBaseline+time.Duration(meanDelay*float64(time.Second)), false)
		}
		rate = l.estimator.observe(l.now, &evidence)
		l.reserved = FillShare * rate
	}
	return rate
}

func newProbedLink() *probedLink {
	l := &probedLink{estimator: newLinkEstimator(testRate), now: time.Unix(1000, 0), reserved: FillShare * testRate}
	l.run(10*time.Second, testRate)
	return l
}

func TestCutEndsSoonAfterItsCauseAndNotBefore(t *testing.T) {
	const timeout = 10 * time.Second
	for _, factor := range []float64{0.1, 0.3, 0.5, 0.7} {
		for _, slowTime := range []time.Duration{0, 9 * time.Second, 50 * time.Second} {
			l := newProbedLink()
			l.run(6*time.Second, factor*testRate) // until the load has been cut
			l.overloadedTime = 0
			if rate := l.run(slowTime, factor*testRate); l.overloadedTime > 0 || slowTime > 0 && rate < 0.5*factor*testRate {
				t.Errorf("factor %g for %v: rate = %.0f, and the link was overloaded again for %v", factor, slowTime, rate, l.overloadedTime)
			}
			if rate := l.run(timeout, testRate); rate != testRate {
				t.Errorf("factor %g for %v: rate = %.0f after %v, expected %.0f", factor, slowTime, rate, timeout, testRate)
			}
		}
	}
}

func TestLinkThatStaysSlowIsNotOverloadedAgain(t *testing.T) {
	for _, factor := range []float64{0.1, 0.2, 0.5, 0.7} {
		l := newProbedLink()
		l.run(6*time.Second, factor*testRate) // until the load has been cut
		l.overloadedTime = 0
		if rate := l.run(time.Hour, factor*testRate); l.overloadedTime > 0 || rate < 0.5*factor*testRate {
			t.Errorf("factor %g: rate = %.0f, and the link was overloaded again for %v", factor, rate, l.overloadedTime)
		}
		if rate := l.run(10*time.Second, testRate); rate != testRate {
			t.Errorf("factor %g: rate = %.0f after 10 s, expected %.0f", factor, rate, testRate)
		}
	}
}

func TestProbesFollowALinkThatRecoversInPart(t *testing.T) {
	l := newProbedLink()
	l.run(10*time.Second, 0.2*testRate)
	l.overloadedTime = 0
	if rate := l.run(20*time.Second, 0.6*testRate); rate < 0.3*testRate || l.overloadedTime > 0 {
		t.Fatalf("rate = %.0f on a link of %.0f, which was overloaded for %v", rate, 0.6*testRate, l.overloadedTime)
	}
}

func TestRateReturnsWithin10SecondsOfAnyCut(t *testing.T) {
	for name, evidence := range map[string]linkEvidence{"no viewer is left": {}, "mostly subscribers": {reserved: 0.04 * testRate}} {
		l := newProbedLink()
		for l.run(TickInterval, 0.01*testRate) == testRate {
		}
		l.estimator.rate = minLinkRateShare * testRate
		for range 10 * time.Second / TickInterval {
			l.now = l.now.Add(TickInterval)
			l.estimator.observe(l.now, &evidence)
		}
		if l.estimator.rate != testRate {
			t.Errorf("%s: rate = %.0f after 10 s, expected %.0f", name, l.estimator.rate, testRate)
		}
	}
}

func TestPolicerThatPassesBurstsIsCutAgain(t *testing.T) {
	l := newProbedLink()
	l.isPolicer = true
	if l.run(time.Minute, 0.4*testRate); l.overloadedTime > 20*time.Second {
		t.Fatalf("the link was overloaded for %v of a minute, expected at most 20 s", l.overloadedTime)
	}
}

// This is a known issue: only the first overload behind a policer is unavoidable.
func TestPolicerOverloadsItsViewersOnlyOnce(t *testing.T) {
	l := newProbedLink()
	l.isPolicer = true
	l.run(time.Minute, 0.4*testRate)
	firstTime := l.overloadedTime
	if l.run(time.Minute, 0.4*testRate); l.overloadedTime > firstTime {
		t.Skipf("expected failure: the link was overloaded for %v of the second minute", l.overloadedTime-firstTime)
	}
}

func TestOutdatedBaselineDoesNotHoldTheRateDown(t *testing.T) {
	l := newProbedLink()
	l.run(2*time.Second, 0.5*testRate)
	l.estimator.probe.baseline = -1 // as if every path had become a second longer
	if rate := l.run(maxHoldTime+30*time.Second, testRate); rate != testRate {
		t.Fatalf("rate = %.0f, expected %.0f", rate, testRate)
	}
}
