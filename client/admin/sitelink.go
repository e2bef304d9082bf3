package admin

// Values of SiteLink.Blocked. Each includes the previous one.
const (
	BlockedNewcomers = "newcomers"
	BlockedDisplaced = "displaced_viewers"
)

// SiteLink is the budget of the link that the central relays share. Rates are wire bytes per second.
type SiteLink struct {
	// Estimate is the link's rate. With IsLowerBound it is only what the present load proves.
	Estimate     float64 `json:"estimate"`
	IsLowerBound bool    `json:"is_lower_bound"`
	// QueueShare is the share of the time in which the link queues.
	QueueShare float64 `json:"queue_share"`
	// Copies is reserved for relays outside the site, and Viewers for the central relays' own viewers.
	Copies  float64 `json:"copies"`
	Viewers float64 `json:"viewers"`
	// NewcomerFree and ResumeFree are what the budget leaves to new and to displaced viewers.
	NewcomerFree float64 `json:"newcomer_free"`
	ResumeFree   float64 `json:"resume_free"`
	// Blocked says who finds no capacity on the link, or is "". WaitingViewerCount viewers are queued meanwhile.
	Blocked            string `json:"blocked,omitempty"`
	WaitingViewerCount int    `json:"waiting_viewer_count"`
}
