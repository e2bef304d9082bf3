package provider

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/scenario"
)

// NeverBoots is the boot delay of an instance that never comes up.
const NeverBoots time.Duration = -1

// Interval is the time span [From, To), measured from the start of a run.
type Interval struct{ From, To time.Duration }

// Behavior describes a simulated cloud.
type Behavior struct {
	// Quota is the most instances that may exist at once, initial ones included.
	Quota int
	// BootDelays gives the k-th accepted launch the k-th delay, cycled.
	// An empty list boots at once.
	BootDelays []time.Duration
	// Refusals are the intervals in which every launch is refused.
	Refusals []Interval
}

// NewBehavior returns the behavior that a scenario describes.
func NewBehavior(cloud *scenario.Cloud) Behavior {
	behavior := Behavior{Quota: cloud.Quota}
	for _, boot := range cloud.BootS {
		delay := scenario.Seconds(boot.Seconds)
		if boot.Fail {
			delay = NeverBoots
		}
		behavior.BootDelays = append(behavior.BootDelays, delay)
	}
	for _, refusal := range cloud.Refuses {
		behavior.Refusals = append(behavior.Refusals, Interval{scenario.Seconds(refusal[0]), scenario.Seconds(refusal[1])})
	}
	return behavior
}
