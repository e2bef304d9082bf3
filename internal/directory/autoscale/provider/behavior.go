package provider

import (
	"time"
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
