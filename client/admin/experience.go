package admin

import (
	"context"
	"net/http"
	"strconv"
)

// Distribution describes the samples of one measure, to within 3%.
type Distribution struct {
	SampleCount int     `json:"sample_count"`
	P5          float64 `json:"p5"`
	Median      float64 `json:"median"`
	P95         float64 `json:"p95"`
}

// Experience is what viewers have reported in the last minute. A measure without a sample is nil.
type Experience struct {
	// Name is that of the region or the stream, and empty for a total. Relays without a region count under their tier.
	Name string `json:"name,omitempty"`
	// ReportCount reports were used. A viewer sends one about every 20 s.
	ReportCount int `json:"report_count"`
	// FirstFrameSeconds includes the time in the queue.
	FirstFrameSeconds *Distribution `json:"first_frame_s,omitempty"`
	// StallShare is the part of a report's time in which the picture stood still.
	StallShare      *Distribution `json:"stall_share,omitempty"`
	StallsPerMinute *Distribution `json:"stalls_per_minute,omitempty"`
	Bitrate         *Distribution `json:"bitrate,omitempty"` // of the rendition, in bit/s
	DelaySeconds    *Distribution `json:"delay_s,omitempty"` // from capture to the screen
}

// ExperienceSummary is the Experience of all viewers, or of those of one stream.
type ExperienceSummary struct {
	Total   Experience   `json:"total"`
	Regions []Experience `json:"regions"` // by name
	// Streams has those with the most reports first. It is absent in the summary of one stream.
	Streams []Experience `json:"streams,omitempty"`
}

// GetExperience returns what the viewers of all streams report, with up to streamCount streams (0 for 20).
func (c *Client) GetExperience(ctx context.Context, streamCount int) (ExperienceSummary, error) {
	return callAPI[ExperienceSummary](ctx, c, http.MethodGet, "/v1/experience?limit="+strconv.Itoa(streamCount), nil)
}

// GetStreamExperience returns what the viewers of one stream report. It is empty for an unknown stream.
func (c *Client) GetStreamExperience(ctx context.Context, name string) (ExperienceSummary, error) {
	return callAPI[ExperienceSummary](ctx, c, http.MethodGet, formatStreamPath(name)+"/experience", nil)
}
