package control

import (
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

// GetParentOptions returns the options of the server at which other relays subscribe.
func (c *Core) GetParentOptions() live.ServerOptions {
	return live.ServerOptions{
		NodeID: c.Self.ID, Admit: c.AdmitSubscription,
		LargeRate: admission.LargeSubscriptionShare * c.Self.EgressRate, GetIncreaseExcess: c.getIncreaseExcess,
	}
}

func (c *Core) getIncreaseExcess(load live.Load) float64 {
	c.Admission.SetParentRate(load.LeasedRate)
	return c.Admission.GetIncreaseExcess()
}
