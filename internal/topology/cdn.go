package topology

// CDNReport is a relay's estimate of the viewers that it has sent to the CDN, and that are still there.
type CDNReport struct {
	Viewers float64 `json:"viewers,omitempty"`
	// ReturningViewers of them can be brought back to the relays, where they would take Rate.
	ReturningViewers float64 `json:"returning,omitempty"`
	Rate             float64 `json:"rate,omitempty"`
	// NeedsTickets asks for auth.CDNTickets.
	NeedsTickets bool `json:"needs_tickets,omitempty"`
	// HasSharedTimeline: the relay serves playlist.QuirkKeepsSharedTimeline, which release 547cd82 refuses.
	HasSharedTimeline bool `json:"shared_timeline,omitempty"`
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
	// HasOutdatedRelay: an owned relay is of the previous release, and would refuse the CDN's pulls of playlists.
	HasOutdatedRelay bool `json:"outdated_relay,omitempty"`
	// HasSharedTimeline: every owned relay reports CDNReport.HasSharedTimeline.
	HasSharedTimeline bool `json:"shared_timeline,omitempty"`
}
