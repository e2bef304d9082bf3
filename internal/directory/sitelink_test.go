package directory

import (
	"testing"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestStatusSaysWhoWaitsForTheSiteLink(t *testing.T) {
	// Each viewer takes 50.
	tiers := map[string]admin.Tier{"central": {ViewerCount: 10, QueuedViewerCount: 3}, "edge": {QueuedViewerCount: 4}}
	for _, test := range []struct {
		newcomerFree, resumeFree int64
		blocked                  string
		waitingCount             int
	}{{60, 100, "", 0}, {40, 100, admin.BlockedNewcomers, 7}, {0, 40, admin.BlockedDisplaced, 7}} {
		report := &topology.Report{SiteLink: &topology.SiteLinkReport{
			SiteLinkUse: topology.SiteLinkUse{CopyRate: 100, ViewerRate: 250},
			Estimate:    1000, NewcomerFree: test.newcomerFree, ResumeFree: test.resumeFree,
		}}
		link := describeSiteLink([]*topology.Report{report, report}, tiers)
		if link.Blocked != test.blocked || link.WaitingViewerCount != test.waitingCount || link.Copies != 200 {
			t.Errorf("%+v: link = %+v", test, link)
		}
	}
	if link := describeSiteLink([]*topology.Report{{}}, tiers); link != nil {
		t.Errorf("link = %+v without a budget, expected nil", link)
	}
}
