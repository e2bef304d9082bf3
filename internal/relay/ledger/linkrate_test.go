package ledger

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

const (
	testRate        = 1e6
	testViewerCount = 400
	testReserved    = 0.9 * testRate
)

// testLink feeds an estimator with one sample per viewer and second.
type testLink struct {
	estimator *linkEstimator
	now       time.Time
	random    *rand.Rand
	evidence  linkEvidence // all but the samples
	viewers   [testViewerCount]struct {
		network  uint64
		path     PathMonitor
		lateness float64
		busyTime time.Duration
	}
}

func newTestLink(getNetwork func(viewer int) int) *testLink {
	l := &testLink{
		estimator: newLinkEstimator(testRate), now: time.Unix(1000, 0), random: rand.New(rand.NewPCG(1, 1)),
		evidence: linkEvidence{reserved: testReserved, viewerRate: testReserved},
	}
	for index := range l.viewers {
		network := getNetwork(index)
		l.viewers[index].network = HashNetwork(netip.AddrFrom4([4]byte{10, byte(network >> 8), byte(network), byte(index)}))
	}
	l.run(10*time.Second, func(int) float64 { return 0 })
	return l
}

func getOwnNetwork(viewer int) int { return viewer }

// run returns the first rate below the configured one, or else the last rate.
func (l *testLink) run(duration time.Duration, getLateness func(viewer int) float64) (rate float64) {
	for tick := range int(duration / TickInterval) {
		l.now = l.now.Add(TickInterval)
		evidence := l.evidence
		for index := tick % 4; index < testViewerCount; index += 4 {
			v, lateness := &l.viewers[index], getLateness(index)
			v.busyTime += 20*time.Millisecond + time.Duration(lateness*float64(time.Second))
			v.path.RecordSegment()
			evidence.AddPathSample(v.network, v.path.Observe(l.now, v.busyTime, lateness-v.lateness, lateness == 1), lateness)
			evidence.AddSample(lateness, lateness-v.lateness)
			evidence.AddProof(v.path.RecordLateness(lateness))
			evidence.AddDeliveryTime(v.path.GetDeliveryTime(), false)
			v.lateness = lateness
		}
		previous := l.estimator.rate
		if rate = l.estimator.observe(l.now, &evidence); rate < previous {
			return rate
		}
	}
	return rate
}

func TestCongestedCarrierDoesNotCutTheLink(t *testing.T) {
	for name, test := range map[string]struct {
		getNetwork func(int) int
		lateCount  int
	}{
		"a quarter, in many networks": {getOwnNetwork, testViewerCount / 4},
		"half, in many networks":      {getOwnNetwork, testViewerCount / 2},
		"half of one network":         {func(int) int { return 0 }, testViewerCount / 2},
		"most, behind one network":    {func(viewer int) int { return max(viewer-360, 0) }, 360},
	} {
		rate := newTestLink(test.getNetwork).run(time.Minute, func(viewer int) float64 {
			if viewer < test.lateCount {
				return 1
			}
			return 0
		})
		if rate != testRate {
			t.Errorf("%s: rate = %.0f, expected %.0f", name, rate, testRate)
		}
	}
}

func TestOwnLinkIsCutToBelowWhatItDelivered(t *testing.T) {
	for deliveredShare, timeout := range map[float64]time.Duration{0.1: time.Second, 0.3: 1500 * time.Millisecond, 0.5: 2 * time.Second} {
		l := newTestLink(getOwnNetwork)
		// The link drops whole segments, of other viewers each second.
		rate := l.run(timeout, func(int) float64 { return float64(int(l.random.Float64() + 1 - deliveredShare)) })
		if delivered := deliveredShare * testReserved; rate*FillShare > max(delivered, 0.3*testRate) || rate < delivered/2 {
			t.Errorf("rate = %.0f after %v on a link that delivers %.0f", rate, timeout, delivered)
		}
		if rate := l.run(time.Minute, func(int) float64 { return 0 }); rate != testRate {
			t.Errorf("rate recovered to %.0f, expected %.0f", rate, testRate)
		}
	}
}

func TestStandingQueueThatGrewSlowlyCutsTheLink(t *testing.T) {
	l, rate := newTestLink(getOwnNetwork), testRate
	for lateness := 0.04; rate == testRate; lateness = min(lateness+0.04, 0.68) {
		if rate = l.run(time.Second, func(int) float64 { return lateness }); l.now.After(time.Unix(1060, 0)) {
			t.Fatalf("rate = %.0f with a lateness of %.2f for 30 s", rate, lateness)
		}
	}
}

func TestLossyPathsDoNotCutTheLink(t *testing.T) {
	l := newTestLink(getOwnNetwork)
	drawLateness := func(int) float64 { return max(l.random.Float64()-0.4, 0) }
	for index := range l.viewers {
		l.viewers[index].lateness = drawLateness(index)
	}
	if rate := l.run(10*time.Minute, drawLateness); rate != testRate {
		t.Fatalf("paths on which most segments are late cut the rate to %.0f", rate)
	}
}

func TestLateViewersCountOnlyAsEvidenceAboutTheLink(t *testing.T) {
	for name, test := range map[string]struct {
		evidence    linkEvidence
		expectedCut bool
	}{
		"edge":                         {linkEvidence{viewerRate: testReserved}, true},
		"edge without CPU":             {linkEvidence{viewerRate: testReserved, isVoid: true}, false},
		"parent":                       {linkEvidence{viewerRate: 0.2 * testRate}, false},
		"parent with late subscribers": {linkEvidence{viewerRate: 0.2 * testRate, isIsolated: true}, true},
	} {
		l := newTestLink(getOwnNetwork)
		l.evidence, l.evidence.reserved = test.evidence, testReserved
		if rate := l.run(5*time.Second, func(int) float64 { return 1 }); rate < testRate != test.expectedCut {
			t.Errorf("%s: rate = %.0f of %.0f", name, rate, testRate)
		}
	}
}

func TestLateViewersDoNotCutALinkThatHasNoQueue(t *testing.T) {
	always, never := func(int) float64 { return 1 }, func(int) float64 { return 0 }
	for _, areLinksClear := range []bool{true, false} {
		l := newTestLink(getOwnNetwork)
		l.evidence.areLinksClear = areLinksClear
		lowestRate := testRate
		for range 10 { // a broadcaster stalls, and catches up
			lowestRate = min(lowestRate, l.run(3*time.Second, always), l.run(2*time.Second, never))
		}
		if isCut := lowestRate < testRate; isCut == areLinksClear {
			t.Errorf("a late broadcaster: rate = %.0f with areLinksClear = %v", lowestRate, areLinksClear)
		}

		l = newTestLink(getOwnNetwork)
		l.evidence.areLinksClear = areLinksClear
		for index := range l.viewers {
			l.viewers[index].path = PathMonitor{}
		}
		if rate := l.run(time.Minute, always); rate < testRate == areLinksClear {
			t.Errorf("viewers that never kept up: rate = %.0f with areLinksClear = %v", rate, areLinksClear)
		}
	}
}

func TestLinkWithAFairQueueIsCutOnceProvenPathsStayBehind(t *testing.T) {
	l := newTestLink(getOwnNetwork)
	l.evidence.areLinksClear = true
	if rate := l.run(declineTime+2*time.Second, func(int) float64 { return 0.8 }); rate > 0.3*testRate {
		t.Errorf("rate = %.0f on a link that delivers a fifth of %.0f", rate, testReserved)
	}
}

func TestWriteLagOfACatchUpDoesNotCutTheLink(t *testing.T) {
	l := newTestLink(getOwnNetwork)
	l.evidence.WriteLag = 2800 * time.Millisecond
	if rate := l.run(30*time.Second, func(int) float64 { return 0 }); rate != testRate {
		t.Fatalf("rate = %.0f, expected %.0f", rate, testRate)
	}
}
