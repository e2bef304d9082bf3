package edge_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// grownStatus continues liveStatus with a rendition below and one above.
var grownStatus = wire.Status{State: wire.StateLive, Previous: liveStatus.Broadcast, Broadcast: segment.Broadcast{
	Epoch: 3, Renditions: []segment.Rendition{{Name: "tiny", Bitrate: 4000}, {Name: "low", Bitrate: 8000}, {Name: "high", Bitrate: 72_000}, {Name: "top", Bitrate: 400_000}},
}}

func TestAddedRenditionsCostViewersNothingUntilTheyAreUpgraded(t *testing.T) {
	for requested, expected := range map[string][2]int{"low": {1, 1}, "high": {2, 2}, "top": {2, 3}, "": {2, 3}} {
		c := newTestCore(t)
		v, _ := c.join(c.newResume("star", requested))
		var before, after topology.Report
		c.Admission.FillReport(&before)
		v.HandleBroadcast(nil, &grownStatus.Broadcast)
		if c.Admission.FillReport(&after); v.rendition != expected[0] || after.ViewerRate != before.ViewerRate {
			t.Errorf("request %q: rendition %d at %v bytes/s, expected %d at %v", requested, v.rendition, after.ViewerRate, expected[0], before.ViewerRate)
		}
		if c.UpgradeViewers(); v.rendition != expected[1] {
			t.Errorf("request %q: rendition %d after the upgrades, expected %d", requested, v.rendition, expected[1])
		}
	}
}

func TestResumeWithIndexOfEarlierLadderIsNeverLowered(t *testing.T) {
	forgottenStatus := grownStatus
	forgottenStatus.Previous = segment.Broadcast{}
	for expectedName, status := range map[string]wire.Status{"high": grownStatus, "top": forgottenStatus} {
		c := newTestCore(t)
		v, _ := c.join(c.newResume("star", "high"))
		request := wire.WatchRequest{Stream: "star", Ticket: v.records[0].Ticket, AcceptLower: true, Current: v.rendition, Pinned: true}
		acceptance := c.Decide(&edge.Join{Request: &request}, status).Acceptance
		if name := acceptance.Broadcast.Renditions[acceptance.Rendition].Name; name != expectedName {
			t.Errorf("a viewer of high resumes at %s of epoch %d, expected %s", name, acceptance.Broadcast.Epoch, expectedName)
		}
	}
}
