package wire

// EntriesPath is the discovery endpoint of every relay, and HealthPath its public health check.
const (
	EntriesPath = "/v1/entries"
	HealthPath  = "/v1/health"
)

// Entries is the body of EntriesPath. See docs/reference/viewer-protocol.md.
type Entries struct {
	// Region is that of the relay that answered.
	Region string `json:"region"`
	// Regions has the base URLs of some entry relays of each region.
	Regions map[string][]string `json:"regions"`
}
