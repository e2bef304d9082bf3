package topology

// TagMask covers the bits of a tag.
const TagMask = 1<<12 - 1

// ComputeTag returns the short hash by which a resume ticket names its issuer, from the HashString of that relay's ID.
// It is never 0. Two relays may share one.
func ComputeTag(idHash uint64) uint16 { return uint16(idHash%TagMask + 1) }

// HealthReport is a relay's own health score; see package healthscore.
type HealthReport struct {
	// Factor is the share of its capacity for which the relay is trusted, before HealthHint.Relief.
	Factor float64 `json:"factor"`
	// Level counts its recent faults. Each doubles the penalty.
	Level float64 `json:"level,omitempty"`
	// Evidence, while Factor is below 1, is a clause such as "it did not run for 1.6 s".
	Evidence string `json:"evidence,omitempty"`
	// HasRecentFault holds also for a fault for which the relay is not blamed.
	HasRecentFault bool `json:"recent_fault,omitempty"`
	// WithheldRate is open to resumes beyond Report.ReserveFree, for clients that fit nowhere else.
	WithheldRate float64 `json:"withheld,omitempty"`
}

// Failovers counts the clients that have recently resumed at a relay, after the relay with Tag had failed them.
type Failovers struct {
	Tag   uint16 `json:"tag"`
	Count int    `json:"count"`
}

// Penalty is what other relays need of a HealthReport.
type Penalty struct {
	NodeID       string `json:"id"`
	Percent      int    `json:"pct,omitempty"` // of its capacity that the relay offers
	WithheldRate int64  `json:"withheld,omitempty"`
}

// HealthHint is the directory's comparison of the relays, for one of them.
type HealthHint struct {
	// Penalties is for the whole cluster, the lowest Percent first. It is immutable.
	Penalties []Penalty `json:"penalties,omitempty"`
	// Relief is the share of each penalty that is waived in the receiver's tier, which would else lose too much capacity.
	Relief float64 `json:"relief,omitempty"`
	// IsFaultShared: most relays of that tier have just had a fault, so none is blamed for it.
	IsFaultShared bool `json:"shared,omitempty"`
	// FailoverCount sums the Failovers that have the receiver's tag.
	FailoverCount int `json:"failovers,omitempty"`
}
