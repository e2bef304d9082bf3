package autoscale_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
)

func TestFaultyInstanceIsDrainedAndReplaced(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40))
	c.runFor(30, baseDemand)
	c.runFor(120, surgeDemand)
	activeCount, faultyID := c.countRelays(autoscale.Active), c.ledger.ListInstances()[0].ID
	c.state.UpdateRelay(faultyID, func(relay *autoscale.Relay) { relay.IsFaulty = true })
	c.runFor(120, surgeDemand)
	if phase := c.state.GetPhase(faultyID); phase != "" {
		t.Errorf("the faulty instance has phase %q, expected its removal", phase)
	}
	if c.requireCapacity(surgeDemand + relayLimit); c.countRelays(autoscale.Active) > activeCount {
		t.Errorf("%d relays are active, expected at most the %d before", c.countRelays(autoscale.Active), activeCount)
	}
}
