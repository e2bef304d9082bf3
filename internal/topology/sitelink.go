package topology

// SiteLinkUse is the load on the link that the site shares, or one central relay's part of it. Rates are reserved wire
// bytes per second.
type SiteLinkUse struct {
	CopyRate   int64 `json:"copies,omitempty"`  // of subscriptions from relays outside the site
	ViewerRate int64 `json:"viewers,omitempty"` // of the central relays' own viewers
	// SentRate has been written for both in the latest second. It is lower than their sum while the link is short.
	SentRate int64 `json:"sent,omitempty"`
	// RecordingRate has been sent beside SentRate in the latest 3 s. It reserves nothing.
	RecordingRate int64 `json:"recordings,omitempty"`
	// BurstRate is the part of both that belongs to BurstStream, the stream with the highest such rate.
	BurstRate   int64  `json:"burst,omitempty"`
	BurstStream string `json:"burst_stream,omitempty"`
	// LargeRate is the part of both that belongs to streams whose segments are large enough to queue.
	LargeRate int64 `json:"large,omitempty"`
	// LateRate is the part of CopyRate whose subscribers lag by a segment or more.
	LateRate int64 `json:"late,omitempty"`
	// QueueShare is the share of the time in which the link has queued. It is valid only with IsMeasured.
	QueueShare float64 `json:"queue_share,omitempty"`
	IsMeasured bool    `json:"measured,omitempty"`
}

// SiteLinkReport is a central relay's use of the site's link, and its share of the budget for that link.
type SiteLinkReport struct {
	SiteLinkUse
	// Estimate is the rate of the whole link, or 0 if the relay has no limit for it.
	Estimate int64 `json:"estimate,omitempty"`
	IsKnown  bool  `json:"known,omitempty"` // see sitelink.Budget
	// NewcomerFree and ResumeFree are what this relay's share leaves. They are valid only with an Estimate.
	NewcomerFree int64 `json:"newcomer_free,omitempty"`
	ResumeFree   int64 `json:"resume_free,omitempty"`
}

// SiteLinkHint sums the reports of the central relays. Its zero value means that the directory lacks some of them.
type SiteLinkHint struct {
	SiteLinkUse
	RelayCount int `json:"relays,omitempty"`
	// ResumeFree is the mean of the relays' values. It is valid only with IsLimited.
	ResumeFree int64 `json:"resume_free,omitempty"`
	IsLimited  bool  `json:"limited,omitempty"`
}

// LimitResumeRate returns the part of a central relay's reserveFree that is open to viewers.
func (h *SiteLinkHint) LimitResumeRate(reserveFree float64) float64 {
	if !h.IsLimited {
		return reserveFree
	}
	return min(reserveFree, float64(h.ResumeFree))
}

// GetViewerReserveFree returns the part of ReserveFree that is open to viewers. The rest is open only to sellers and
// subscribers.
func (r *Report) GetViewerReserveFree() float64 {
	if r.SiteLink == nil || r.SiteLink.Estimate == 0 {
		return r.ReserveFree
	}
	return min(r.ReserveFree, float64(r.SiteLink.ResumeFree))
}
