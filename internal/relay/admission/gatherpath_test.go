package admission

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestDistantViewerIsGatheredOnlyWhileCopiesMayBeScarce(t *testing.T) {
	c := newTestCluster(12, 1)
	entry := c.relays["edge-0"]
	if c.joinSmallStream(t, "edge-0") == "edge-0" {
		entry = c.relays["edge-1"]
	}
	const distant = 70 * time.Millisecond
	quiet := topology.SiteLinkUse{IsMeasured: true}
	for index, step := range []struct {
		elapsed, roundTrip time.Duration
		use                topology.SiteLinkUse
		expected           Action
	}{
		{time.Second, distant, topology.SiteLinkUse{}, Redirect},
		{time.Second, distant, quiet, Subscribe},
		{time.Second, time.Millisecond, quiet, Redirect},
		{time.Second, distant, topology.SiteLinkUse{IsMeasured: true, QueueShare: 0.5}, Redirect},
		{gatherHoldTime / 2, distant, quiet, Redirect},
		{gatherHoldTime, distant, quiet, Subscribe},
	} {
		c.now = c.now.Add(step.elapsed)
		c.tick()
		entry.SetLoads(&topology.Loads{ReceivedAt: c.now, SiteLink: topology.SiteLinkHint{SiteLinkUse: step.use}})
		request := ViewerRequest{Client: Client{Stream: "small"}, RoundTrip: step.roundTrip}
		if action := entry.AdmitViewer(c.now, &request).Action; action != step.expected {
			t.Errorf("at step %d, the action is %v, expected %v", index, action, step.expected)
		}
	}
}
