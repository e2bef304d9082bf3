package admin

import "time"

// AutoscalerStatus is the state of the cloud tier.
type AutoscalerStatus struct {
	// Demand is admitted plus queued load at the requested renditions.
	Demand float64 `json:"demand"`
	// Capacity is the sum of the limits of active relays with fresh reports.
	Capacity float64 `json:"capacity"`
	// TargetCount is the number of instances that the planner aims for.
	TargetCount int `json:"target_count"`
	// NeededCount is TargetCount without the limit of Quota.
	NeededCount int `json:"needed_count"`
	Quota       int `json:"quota"`
	// MeasuredBootCount is the number of boots behind the estimates in Booting. At 0, they assume 40 to 90 s.
	MeasuredBootCount int `json:"measured_boot_count"`
	// Booting lists the instances on their way, earliest first.
	Booting []BootingInstance `json:"booting,omitempty"`
	// LastAction says what the planner last did and why; LastActionAt is when.
	LastAction   string    `json:"last_action,omitempty"`
	LastActionAt time.Time `json:"last_action_at,omitzero"`
	// ProviderError is the latest provider failure. A success clears its own kind, and a failure that is not
	// repeated expires.
	ProviderError string `json:"provider_error,omitempty"`
}

// BootingInstance is capacity that is expected to arrive.
type BootingInstance struct {
	ID string `json:"id"`
	// ReadyIn is the expected remaining boot time. It is relative, so it
	// survives clock steps.
	ReadyIn time.Duration `json:"ready_in_ns"`
	// Limit is the rate that the instance is expected to admit.
	Limit float64 `json:"limit"`
}
