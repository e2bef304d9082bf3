package edge_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// longPath starts at 58 kbit/s, between the two renditions of liveStatus.
var longPath = delivery.Path{MinRoundTrip: 2 * time.Second}

func TestPathLimitsOnlyWhatAViewerDoesNotHaveYet(t *testing.T) {
	c := newTestCore(t)
	resume := c.newResume("star", "high")
	resume.AcceptLower, resume.IsCurrentUnknown, resume.Current = true, false, 1
	for name, test := range map[string]struct {
		request  wire.WatchRequest
		path     delivery.Path
		expected int
	}{
		"long path":    {wire.WatchRequest{Stream: "star", AcceptLower: true}, longPath, 0},
		"short path":   {wire.WatchRequest{Stream: "star", AcceptLower: true}, delivery.Path{MinRoundTrip: time.Second}, 1},
		"unknown path": {wire.WatchRequest{Stream: "star", AcceptLower: true}, delivery.Path{}, 1},
		"not lower":    {wire.WatchRequest{Stream: "star"}, longPath, 1},
		"resume":       {resume, longPath, 1},
	} {
		c.path = test.path
		if v, outcome := c.join(test.request); v == nil || v.rendition != test.expected {
			t.Errorf("%s: got %+v and %+v, expected rendition %d", name, v, outcome, test.expected)
		}
	}
	if deficit := c.Admission.GetTotal(ledger.KindViewer).Deficit; deficit != 0 {
		t.Errorf("the relay reports an unmet demand of %v that no path carries", deficit)
	}
}

func TestViewerIsUpgradedOnceItsPathHasDeliveredTheRate(t *testing.T) {
	c := newTestCore(t)
	c.path = longPath
	v, _ := c.join(wire.WatchRequest{Stream: "star", AcceptLower: true})
	full, spare := delivery.Path{DeliveryRate: 9000}, delivery.Path{DeliveryRate: 4000, IsSenderLimited: true}
	samples := []delivery.Path{full, full, full, spare, spare, full, spare, spare, spare}
	for index, sample := range samples {
		v.path = sample
		c.RefreshSessions()
		c.UpgradeViewers()
		if isLast := index == len(samples)-1; (v.rendition == 1) != isLast {
			t.Fatalf("after sample %d, the rendition is %d", index, v.rendition)
		}
	}
}
