package topology

import "slices"

// CDNReport is a relay's estimate of the viewers that it has sent to the CDN, and that are still there.
type CDNReport struct {
	Viewers float64 `json:"viewers,omitempty"`
	// ReturningViewers of them can be brought back to the relays, where they would take Rate.
	ReturningViewers float64 `json:"returning,omitempty"`
	Rate             float64 `json:"rate,omitempty"`
	// NeedsTickets asks for auth.CDNTickets.
	NeedsTickets bool `json:"needs_tickets,omitempty"`
	// HasSharedTimeline is always set. Only a leader of release 0001eadc reads it.
	HasSharedTimeline bool `json:"shared_timeline,omitempty"`
	// Copies is nil for a cloud relay.
	Copies *CDNCopies `json:"copies,omitempty"`
}

// CDNCopies is the capacity of one relay, or of the CDN's sources together, for the CDN's first copies of streams.
type CDNCopies struct {
	// HasSource: the CDN has pulled from the relay, or from any.
	HasSource bool `json:"source,omitempty"`
	// FreeRate is open to further copies, in wire bytes per second.
	FreeRate int64 `json:"free,omitempty"`
	// LargestRate is that of the largest stream's copy, in wire bytes per second.
	LargestRate int64 `json:"largest,omitempty"`
	// Streams has the HashCDNStream of each stream whose pulls are served, in ascending order.
	Streams []uint32 `json:"streams,omitempty"`
}

// HashCDNStream returns the name of stream in CDNCopies.
func HashCDNStream(stream string) uint32 { return uint32(HashString(stream)) }

// HasStream reports whether Streams has hash.
func (c *CDNCopies) HasStream(hash uint32) bool {
	_, isFound := slices.BinarySearch(c.Streams, hash)
	return isFound
}

// GetCDN returns Report.CDN, or an empty estimate.
func (r *Report) GetCDN() CDNReport {
	if r.CDN == nil {
		return CDNReport{}
	}
	return *r.CDN
}

// CDNHint is what the directory tells relays about the CDN.
type CDNHint struct {
	// ReturnShare is the share of the CDN's viewers for which the relays have capacity.
	ReturnShare float64 `json:"return_share,omitempty"`
	// HasSharedTimeline is set while there is a relay. Only relays of release 0001eadc read it.
	HasSharedTimeline bool `json:"shared_timeline,omitempty"`
	// Copies is nil unless every owned relay reports CDNReport.Copies.
	Copies *CDNCopies `json:"copies,omitempty"`
}
