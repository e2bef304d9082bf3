// Package supply turns a scenario's cloud section into the behavior of a simulated provider.
// It is separate so that neither the servers nor the checker import the other's types.
package supply

import (
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// NewBehavior returns the behavior that a scenario describes.
func NewBehavior(cloud *scenario.Cloud) provider.Behavior {
	behavior := provider.Behavior{Quota: cloud.Quota}
	for _, boot := range cloud.BootS {
		delay := scenario.Seconds(boot.Seconds)
		if boot.Fail {
			delay = provider.NeverBoots
		}
		behavior.BootDelays = append(behavior.BootDelays, delay)
	}
	for _, refusal := range cloud.Refuses {
		behavior.Refusals = append(behavior.Refusals, provider.Interval{From: scenario.Seconds(refusal[0]), To: scenario.Seconds(refusal[1])})
	}
	return behavior
}
