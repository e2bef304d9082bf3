package sitelink

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	tickInterval = 250 * time.Millisecond
	// A QueueShare is the mean of windowTicks, and is evidenceDelayTicks older than the load that is reported with it.
	windowTicks        = 8
	evidenceDelayTicks = 3
	relayRate          = 1500
)

// testSite is a link whose central relays admit all the viewers that the budget allows.
type testSite struct {
	Estimator
	now    time.Time
	random *rand.Rand
	budget Budget

	linkRate float64
	// Of copyRate, burstCopyRate belongs to the most watched stream. With areViewersSmooth the viewers watch others.
	copyRate, burstCopyRate, viewerRate float64
	areViewersSmooth                    bool
	isAfterCut                          bool

	queueShares []float64 // of each tick
	peakUse     float64   // as a share of linkRate
}

func newTestSite(linkRate float64, seed uint64) *testSite {
	return &testSite{
		Estimator: Estimator{Config: Config{RelayRate: relayRate}}, now: time.Unix(1000, 0),
		random: rand.New(rand.NewPCG(seed, 0)), linkRate: linkRate, copyRate: 1000, burstCopyRate: 200,
	}
}

func (s *testSite) getBurstRate() float64 {
	if s.areViewersSmooth {
		return s.burstCopyRate
	}
	return s.burstCopyRate + s.viewerRate
}

func (s *testSite) getReportedQueueShare() (mean float64) {
	for age := range windowTicks {
		mean += s.queueShares[max(len(s.queueShares)-1-evidenceDelayTicks-age, 0)] / windowTicks
	}
	return mean
}

// run admits newcomers up to demand for duration, and removes the viewers that a saturated link has no capacity for.
func (s *testSite) run(duration time.Duration, demand float64) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(tickInterval) {
		spareRate := s.linkRate - (s.copyRate + s.viewerRate - s.getBurstRate())
		queueShare := 1.0
		if spareRate > s.getBurstRate() {
			queueShare = min(max(s.getBurstRate()/spareRate+0.1*(s.random.Float64()-0.5), 0), 1)
		}
		s.queueShares = append(s.queueShares, queueShare)
		s.budget = s.Observe(s.now, topology.SiteLinkUse{
			CopyRate: int64(s.copyRate), ViewerRate: int64(s.viewerRate), BurstRate: int64(s.getBurstRate()),
			SentRate:   int64(min(s.copyRate+s.viewerRate, s.linkRate)),
			QueueShare: s.getReportedQueueShare(), IsMeasured: true,
		}, s.isAfterCut)
		limits := &s.budget.ViewerLimits
		s.viewerRate = max(s.viewerRate, min(demand, limits[PurposeNewcomer]))
		if s.budget.IsSaturated && s.viewerRate > limits[PurposeLastResort] {
			s.viewerRate = limits[PurposeKeep]
		}
		s.peakUse = max(s.peakUse, (s.copyRate+s.viewerRate)/s.linkRate)
	}
}

func TestCrowdNeverSaturatesTheLinkAndUsesHalfOfItsSpareRate(t *testing.T) {
	for seed := range uint64(200) {
		linkRate := 1400 * math.Pow(1.02, float64(seed))
		site := newTestSite(linkRate, seed)
		site.run(5*time.Second, 0)
		site.run(time.Minute, math.Inf(1))
		capacity := linkRate - site.copyRate + site.burstCopyRate
		if usedShare := site.getBurstRate() / capacity; site.peakUse > 0.98 || usedShare < 0.5 {
			t.Errorf("link rate %.0f: peak use = %.2f and the crowd has %.2f of its capacity, expected under 0.98 "+
				"and over 0.5", linkRate, site.peakUse, usedShare)
		}
	}
}

func TestAmpleLinkOpensWithinSeconds(t *testing.T) {
	site := newTestSite(1e6, 1)
	site.run(5*time.Second, 0)
	const demand = 10 * relayRate
	if site.run(8*time.Second, demand); site.viewerRate != demand || site.budget.IsKnown {
		t.Errorf("viewers = %.0f and IsKnown = %v, expected %d and false", site.viewerRate, site.budget.IsKnown, demand)
	}
}

func TestLimitsRiseWithThePurpose(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	estimator, now := Estimator{Config: Config{RelayRate: relayRate}}, time.Unix(1000, 0)
	for index := range 20_000 {
		if index%1000 == 0 {
			estimator.DeclaredRate = float64(random.IntN(2) * 3000)
		}
		now = now.Add(time.Duration(random.IntN(3)) * tickInterval)
		use := topology.SiteLinkUse{
			CopyRate: random.Int64N(3000), ViewerRate: random.Int64N(3000), IsMeasured: random.IntN(10) > 0,
			QueueShare: min(1.5*random.Float64(), 1),
		}
		use.LargeRate = random.Int64N(use.CopyRate + use.ViewerRate + 1)
		use.BurstRate = random.Int64N(use.LargeRate + 1)
		budget, previous := estimator.Observe(now, use, false), 0.0
		for purpose, limit := range budget.ViewerLimits {
			if !(limit >= previous && limit <= max(budget.Estimate-float64(use.CopyRate), 0)) {
				t.Fatalf("limit of purpose %d = %v after %+v, expected from %v to what the copies leave of %v",
					purpose, limit, use, previous, budget.Estimate)
			}
			previous = limit
		}
	}
}

func TestViewersLeaveALinkThatSlowsAndReturnAfterIt(t *testing.T) {
	for _, declaredRate := range []float64{0, 3000} {
		t.Run(fmt.Sprint("declared rate ", declaredRate), func(t *testing.T) {
			site := newTestSite(3000, 1)
			site.DeclaredRate = declaredRate
			site.run(30*time.Second, 1000)
			site.linkRate = 1500
			site.run(12*time.Second, 1000)
			if use := site.copyRate + site.viewerRate; use > site.linkRate {
				t.Errorf("use = %.0f on the slow link, expected at most %.0f", use, site.linkRate)
			}
			site.linkRate = 3000
			if site.run(25*time.Second, 1000); site.viewerRate < 1000 {
				t.Errorf("viewers = %.0f after the link has recovered, expected 1000", site.viewerRate)
			}
		})
	}
}

func TestLoadWithoutBurstsStaysBelowTheRateAtWhichTheLinkQueued(t *testing.T) {
	site := newTestSite(4000, 1)
	site.areViewersSmooth, site.burstCopyRate = true, 0
	site.run(5*time.Minute, math.Inf(1))
	saturatedCount := 0
	for _, share := range site.queueShares {
		if share == 1 {
			saturatedCount++
		}
	}
	saturatedShare := float64(saturatedCount) / float64(len(site.queueShares))
	if site.peakUse > 1.2 || saturatedShare > 0.1 {
		t.Errorf("peak use = %.2f and the link was saturated for %.2f of the time, expected at most 1.2 and 0.1",
			site.peakUse, saturatedShare)
	}
}

func TestBacklogOfACutDoesNotLowerTheEstimate(t *testing.T) {
	site := newTestSite(3000, 1)
	site.run(30*time.Second, 1000)
	site.linkRate, site.isAfterCut = 0, true
	if site.run(5*time.Second, 2000); site.viewerRate > 1500 || site.viewerRate < 1000 || site.ceiling.rate != 0 {
		t.Errorf("viewers = %.0f and ceiling = %.0f, expected 1000 to 1500 and none", site.viewerRate, site.ceiling.rate)
	}
}

func TestLinkThatIsSlowEnoughToLookCutIsStillFoundShort(t *testing.T) {
	site := newTestSite(3000, 1)
	site.run(10*time.Second, 0)
	site.linkRate, site.isAfterCut = 330, true
	if site.run(slowTime+time.Second, 0); !site.budget.AreCopiesShort {
		t.Errorf("budget = %+v, expected AreCopiesShort", site.budget)
	}
}

func TestCopiesAreUnlimitedSoonAfterEveryShortage(t *testing.T) {
	site := newTestSite(3000, 1)
	site.burstCopyRate = 50
	for range 2 * maxRelapseCount {
		site.linkRate = 900
		if site.run(15*time.Second, 0); !site.budget.AreCopiesShort {
			t.Fatalf("budget = %+v on the slow link, expected AreCopiesShort", site.budget)
		}
		site.linkRate = 3000
		if site.run(6*time.Second, 0); !math.IsInf(site.budget.TailCopyLimit, 1) {
			t.Fatalf("budget = %+v after the shortage, expected no TailCopyLimit", site.budget)
		}
	}
}

func TestCopiesEndOnceAndByWhatTheLinkDelivers(t *testing.T) {
	for _, sentShare := range []float64{1, 0.6} { // of the reserved rate
		share, now := NewShare(Config{RelayRate: relayRate}), time.Unix(1000, 0)
		copyRate, linkRate, fullUntil := 1000.0, 3000.0, time.Time{}
		var maxAudiences []float64
		for tick := range 400 {
			if now = now.Add(tickInterval); tick == 320 {
				linkRate = 500 * sentShare
			}
			use := topology.SiteLinkUse{
				CopyRate: int64(copyRate), SentRate: int64(min(sentShare*copyRate, linkRate)), IsMeasured: true,
			}
			if sentShare*copyRate > linkRate {
				fullUntil = now.Add(maxEvidenceAge)
			}
			if now.Before(fullUntil) {
				use.QueueShare = 1
			}
			share.SetHint(now, topology.SiteLinkHint{RelayCount: 1, SiteLinkUse: use})
			share.Observe(now, &Evidence{CopyRates: map[string]float64{"tail": copyRate}, AreSubscribersUnsteady: true})
			if rate, maxAudience := share.TakeCopyExcess(); rate > 0 {
				copyRate, maxAudiences = copyRate-rate, append(maxAudiences, maxAudience)
			}
		}
		if math.Abs(copyRate-tailCopyShare*500) > 5 || len(maxAudiences) != 1 || maxAudiences[0] != crowdAudience {
			t.Errorf("sentShare %v: copies = %.0f after rounds up to %v viewers, expected %.0f after one up to %d",
				sentShare, copyRate, maxAudiences, tailCopyShare*500, crowdAudience)
		}
	}
}

func TestCrowdsCopiesEndOnlyIfTheExcessLasts(t *testing.T) {
	share, startedAt := NewShare(Config{RelayRate: relayRate}), time.Unix(1000, 0)
	use := topology.SiteLinkUse{CopyRate: 1000, SentRate: 500, QueueShare: 1, IsMeasured: true}
	for elapsed := time.Duration(0); elapsed < 2*crowdGraceTime; elapsed += tickInterval {
		share.SetHint(startedAt.Add(elapsed), topology.SiteLinkHint{RelayCount: 1, SiteLinkUse: use})
		evidence := Evidence{CopyRates: map[string]float64{"sale": 1000}, AreSubscribersUnsteady: true}
		share.Observe(startedAt.Add(elapsed), &evidence)
		if _, maxAudience := share.TakeCopyExcess(); math.IsInf(maxAudience, 1) {
			if elapsed < crowdGraceTime {
				t.Errorf("a crowd's copies end after %v, expected at least %v", elapsed, crowdGraceTime)
			}
			return
		}
	}
	t.Errorf("a crowd's copies have not ended after %v", 2*crowdGraceTime)
}

func TestParentEndsNoCopyForAFaultOfItsOwn(t *testing.T) {
	for name, test := range map[string]struct {
		pause                            time.Duration
		areSubscribersUnsteady, expected bool
	}{
		"the site's link is slow": {areSubscribersUnsteady: true, expected: true},
		"its own link is slow":    {},
		"its host has paused":     {pause: 3 * time.Second, areSubscribersUnsteady: true},
	} {
		share, now, hasEnded := NewShare(Config{RelayRate: relayRate}), time.Unix(1000, 0), false
		evidence := Evidence{CopyRates: map[string]float64{"tail": 1000}, QueueShares: []float64{0, 0}}
		run := func(duration time.Duration, sentRate float64) {
			for range duration / tickInterval {
				now, evidence.SentSize = now.Add(tickInterval), evidence.SentSize+sentRate*tickInterval.Seconds()
				share.Observe(now, &evidence)
				rate, _ := share.TakeCopyExcess()
				hasEnded = hasEnded || rate > 0
			}
		}
		run(10*time.Second, 1000)
		now = now.Add(test.pause)
		evidence.QueueShares, evidence.AreSubscribersUnsteady = []float64{1, 1}, test.areSubscribersUnsteady
		if run(2*time.Second, 500); hasEnded != test.expected {
			t.Errorf("%s: hasEnded = %v, expected %v", name, hasEnded, test.expected)
		}
	}
}

func TestSuddenLoadDoesNotRaiseTheEstimateWhileTheLinkQueues(t *testing.T) {
	estimator, now := Estimator{Config: Config{RelayRate: relayRate}}, time.Unix(1000, 0)
	run := func(viewerRate int64, queueShare float64) (budget Budget) {
		for range 4 * time.Second / tickInterval {
			now = now.Add(tickInterval)
			budget = estimator.Observe(now, topology.SiteLinkUse{
				CopyRate: 700, ViewerRate: viewerRate, BurstRate: 250 + viewerRate,
				QueueShare: queueShare, IsMeasured: true,
			}, false)
		}
		return budget
	}
	if before, after := run(0, 0.2), run(800, 0.4); after.Estimate > 1.3*before.Estimate {
		t.Errorf("the estimate rose from %.0f to %.0f in 4 s, expected at most 30%%", before.Estimate, after.Estimate)
	}
}

func TestLateCopiesShowAFullLinkThatDoesNotAlwaysQueue(t *testing.T) {
	for name, test := range map[string]struct {
		queueShare float64
		lateRate   int64
		expected   bool
	}{
		"the busiest connections fall behind": {queueShare: 0.8, lateRate: 150, expected: true},
		"all keep up":                         {queueShare: 0.8},
		"one edge is slow":                    {queueShare: 0.8, lateRate: 20},
		"a region's backhaul is slow":         {queueShare: 0.6, lateRate: 300},
	} {
		share, now := NewShare(Config{RelayRate: relayRate}), time.Unix(1000, 0)
		reportUse := func(lateRate int64) *topology.Report {
			return &topology.Report{SiteLink: &topology.SiteLinkReport{SiteLinkUse: topology.SiteLinkUse{
				CopyRate: 500, SentRate: 470, LateRate: lateRate, QueueShare: test.queueShare, IsMeasured: true,
			}}}
		}
		for range 4 * time.Second / tickInterval {
			now = now.Add(tickInterval)
			share.SetHint(now, SumReports([]*topology.Report{reportUse(0), reportUse(test.lateRate)}))
			share.Observe(now, &Evidence{})
		}
		if actual := share.GetBudget().AreCopiesShort; actual != test.expected {
			t.Errorf("%s: AreCopiesShort = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestDeclaredRateOpensAtOnce(t *testing.T) {
	site := newTestSite(10_000, 1)
	site.DeclaredRate = 10_000
	if site.run(tickInterval, math.Inf(1)); site.viewerRate != 7500 {
		t.Errorf("viewers = %.0f, expected 7500, which is 85%% of the link less the copies", site.viewerRate)
	}
}

func TestLinkThatNobodyMeasuresIsUnlimited(t *testing.T) {
	var estimator Estimator
	budget := estimator.Observe(time.Unix(1000, 0), topology.SiteLinkUse{ViewerRate: 1000}, false)
	if budget != NewUnlimitedBudget() {
		t.Errorf("budget = %+v, expected no limit", budget)
	}
}
