package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// The leader samples the status every SampleInterval, and keeps MaxSampleCount samples in memory.
const (
	SampleInterval = time.Second
	MaxSampleCount = 3600
)

// Sample is the part of one Status that the dashboard plots.
type Sample struct {
	// Index rises by one per sample of a term, from 1.
	Index       int             `json:"index"`
	Time        time.Time       `json:"time"`
	Demand      float64         `json:"demand"`
	StreamCount int             `json:"stream_count"`
	Tiers       map[string]Tier `json:"tiers"`
}

// History holds the recent samples of one leadership term, oldest first.
type History struct {
	Term    uint64   `json:"term"`
	Samples []Sample `json:"samples"`
}

// AddSample appends status, and drops the oldest sample when the history is full. It never modifies a sample in place.
func (h *History) AddSample(now time.Time, status Status) {
	sample := Sample{Index: 1, Time: now, Demand: status.Demand, StreamCount: status.StreamCount, Tiers: status.Tiers}
	if count := len(h.Samples); count > 0 {
		sample.Index = h.Samples[count-1].Index + 1
	}
	h.Term, h.Samples = status.Term, append(h.Samples[max(0, len(h.Samples)+1-MaxSampleCount):], sample)
}

// SelectAfter returns the samples that follow the one with index in term. For another term, it returns all.
func (h *History) SelectAfter(term uint64, index int) History {
	first := 0
	if term == h.Term {
		first, _ = slices.BinarySearchFunc(h.Samples, index+1, func(sample Sample, index int) int { return cmp.Compare(sample.Index, index) })
	}
	return History{Term: h.Term, Samples: append([]Sample{}, h.Samples[first:]...)}
}

// GetHistory returns the samples after the one with index in term, or all if the leader has another term.
func (c *Client) GetHistory(ctx context.Context, term uint64, index int) (History, error) {
	return callAPI[History](ctx, c, http.MethodGet, fmt.Sprintf("/v1/history?term=%d&after=%d", term, index), nil)
}

// StreamRelay is one relay's share of a stream.
type StreamRelay struct {
	Node        string  `json:"node"`
	Tier        string  `json:"tier"`
	Region      string  `json:"region,omitempty"`
	ViewerCount int     `json:"viewer_count"`
	ParentRate  float64 `json:"parent_rate"` // sent to other relays
}

// ListStreamRelays returns the live relays that carry a stream, in descending order of viewers.
func (c *Client) ListStreamRelays(ctx context.Context, name string) ([]StreamRelay, error) {
	return callAPI[[]StreamRelay](ctx, c, http.MethodGet, "/v1/streams/"+url.PathEscape(name)+"/relays", nil)
}

// GetDashboardURL returns a link that signs in. The token is in the fragment, which browsers do not send.
func (c *Client) GetDashboardURL() string {
	return strings.TrimSuffix(c.urls[c.preferred.Load()], "/") + "/#token=" + url.QueryEscape(c.token)
}
