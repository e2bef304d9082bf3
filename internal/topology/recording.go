package topology

import "time"

// RecordingReport is what one hall has stored of an epoch whose show is over.
type RecordingReport struct {
	Stream string `json:"stream"`
	Show   uint32 `json:"show"`
	Epoch  uint32 `json:"epoch"`
	// MissingCount is the number of segments that were unacked at the epoch's end, and that the hall lacks.
	MissingCount int `json:"missing,omitempty"`
	// HasGrown: a backfill has stored a segment, the latest GrowthAge before the report.
	HasGrown  bool          `json:"grown,omitempty"`
	GrowthAge time.Duration `json:"growth_age,omitempty"`
}
