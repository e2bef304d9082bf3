package sitelink

import (
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestQueueShareIgnoresAMinorityOfSlowSubscribers(t *testing.T) {
	if share, isMeasured := selectQueueShare([]float64{1, 0.2, 1, 0.1, 0.2, 1, 0.2, 1}); share != 0.2 || !isMeasured {
		t.Errorf("share = %v and isMeasured = %v, expected 0.2 and true", share, isMeasured)
	}
	if _, isMeasured := selectQueueShare([]float64{1}); isMeasured {
		t.Error("isMeasured = true with one subscriber, expected false")
	}
}

func TestSumReportsCountsARelayOfThePreviousRelease(t *testing.T) {
	newReport := func(burstStream string, burstRate int64, queueShare float64) *topology.Report {
		return &topology.Report{SiteLink: &topology.SiteLinkReport{Estimate: 1000, SiteLinkUse: topology.SiteLinkUse{
			CopyRate: 100, ViewerRate: 10, BurstStream: burstStream, BurstRate: burstRate,
			QueueShare: queueShare, IsMeasured: true,
		}}}
	}
	hint := SumReports([]*topology.Report{
		newReport("sale", 50, 0.3), newReport("other", 80, 1), newReport("sale", 40, 0.2), {ParentRate: 7, ViewerRate: 3},
	})
	expected := topology.SiteLinkHint{RelayCount: 4, SiteLinkUse: topology.SiteLinkUse{
		CopyRate: 307, SentRate: 10, ViewerRate: 33, BurstStream: "sale", BurstRate: 90, QueueShare: 0.3, IsMeasured: true,
	}}
	if hint != expected {
		t.Errorf("hint = %+v, expected %+v", hint, expected)
	}
}

func TestShareOutlastsTheDirectoryAndStillFollowsTheLink(t *testing.T) {
	share, now := NewShare(Config{RelayRate: relayRate}), time.Unix(1000, 0)
	share.Weight = 0.25
	hint := topology.SiteLinkHint{RelayCount: 4, SiteLinkUse: topology.SiteLinkUse{
		CopyRate: 1000, ViewerRate: 400, SentRate: 1400, BurstRate: 600, QueueShare: 0.5, IsMeasured: true,
	}}
	run := func(duration time.Duration, hint topology.SiteLinkHint, queueShare float64) float64 {
		for end := now.Add(duration); now.Before(end); now = now.Add(tickInterval) {
			share.SetHint(now, hint)
			share.Observe(now, &Evidence{
				CopyRates: map[string]float64{"tail": 90}, ViewerRates: map[string]float64{"sale": 100},
				QueueShares: []float64{queueShare, queueShare},
			})
		}
		return share.GetViewerLimit(PurposeNewcomer)
	}
	hinted := run(10*time.Second, hint, 0.5)
	// A new leader's first replies have no hint either.
	if limit := run(time.Minute, topology.SiteLinkHint{}, 0.5); math.Abs(limit-hinted) > 0.01*hinted {
		t.Errorf("limit = %.1f without the directory, expected %.1f as before", limit, hinted)
	}
	if limit := run(2*time.Second, topology.SiteLinkHint{}, 1); limit >= 100 || !share.GetBudget().IsSaturated {
		t.Errorf("limit = %.1f and budget = %+v, expected under the viewers' 100 and a saturated link",
			limit, share.GetBudget())
	}
}

func TestCopyAboveTheLimitNeedsALargerAudience(t *testing.T) {
	for _, test := range []struct {
		siteCopyRate          int64
		viewerCount           int
		isAdmitted, isLimited bool
	}{
		{500, 1, true, false}, {850, 1, true, true}, {880, 1, false, true}, {880, 8, true, true},
		{910, 8, false, true}, {910, 200, true, true}, {930, 100_000, false, true},
	} {
		share, now := NewShare(Config{DeclaredRate: 1000}), time.Unix(1000, 0)
		share.SetHint(now, topology.SiteLinkHint{RelayCount: 2, SiteLinkUse: topology.SiteLinkUse{CopyRate: test.siteCopyRate}})
		share.Observe(now, &Evidence{})
		isAdmitted, isLimited := share.HasCapacityForCopy(0, test.viewerCount), share.GetBudget().AreCopiesLimited
		if isAdmitted != test.isAdmitted || isLimited != test.isLimited {
			t.Errorf("%+v: isAdmitted = %v and isLimited = %v", test, isAdmitted, isLimited)
		}
	}
}

func TestLateCopiesSaturateTheLinkWithAndWithoutAHint(t *testing.T) {
	const relayCount, ownCopyRate, queueShare = 8, 100, 0.8
	for _, test := range []struct {
		ownLateRate           float64
		isHinted, isSaturated bool
	}{{10, true, true}, {10, false, true}, {4, true, false}, {4, false, false}} {
		share, now := NewShare(Config{RelayRate: relayRate}), time.Unix(1000, 0)
		share.Weight = 1.0 / relayCount
		run := func(lateRate float64, isHinted bool) {
			for end := now.Add(5 * time.Second); now.Before(end); now = now.Add(tickInterval) {
				if isHinted {
					share.SetHint(now, topology.SiteLinkHint{RelayCount: relayCount, SiteLinkUse: topology.SiteLinkUse{
						CopyRate: relayCount * ownCopyRate, SentRate: relayCount * ownCopyRate,
						LateRate: int64(relayCount * lateRate), QueueShare: queueShare, IsMeasured: true,
					}})
				}
				share.Observe(now, &Evidence{
					CopyRates: map[string]float64{"tail": ownCopyRate}, LateRate: lateRate,
					QueueShares: []float64{queueShare, queueShare},
					SentSize:    ownCopyRate * float64(now.UnixMilli()) / 1000,
				})
			}
		}
		run(0, true)
		run(test.ownLateRate, test.isHinted)
		if isSaturated := share.GetBudget().IsSaturated; isSaturated != test.isSaturated {
			t.Errorf("%+v: IsSaturated = %v", test, isSaturated)
		}
	}
}
