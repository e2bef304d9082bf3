package useragent

// Adaptation says how the players of an Agent react to their path. The zero value has none react.
type Adaptation struct {
	// MeasuresPath gives a native player the Go client's longer timeouts, and lets an HLS player give up parts.
	MeasuresPath bool
	// OnChoice, if set, lets a player change its rendition, and receives the index of each that it chooses.
	OnChoice func(rendition int)
}
