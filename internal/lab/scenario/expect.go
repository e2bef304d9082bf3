package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Expect holds the limits that a run must meet, in addition to zero violations.
type Expect struct {
	Goodput []Window `yaml:"goodput,flow,omitempty"`
	Reach   []Window `yaml:"reach,flow,omitempty"`
	// Limits maps a scalar metric's name, with an optional _min or _max suffix,
	// to its limit.
	Limits map[string]float64 `yaml:",inline"`
}

// Window is an interval of capture time with a lower limit on goodput or reach.
type Window struct {
	FromS float64 `yaml:"from_s" required:"true"`
	ToS   float64 `yaml:"to_s" required:"true"`
	// CeilingViewerS is the denominator of goodput; 0 means the demand.
	CeilingViewerS float64 `yaml:"ceiling_viewer_s,omitempty"`
	// Channel restricts a reach window to the viewers of one named channel.
	Channel string  `yaml:"channel,omitempty"`
	Min     float64 `yaml:"min"`
}

// Describe returns the window's interval, and its channel if it has one.
func (w Window) Describe() string {
	description := fmt.Sprintf("%g-%g s", w.FromS, w.ToS)
	if w.Channel != "" {
		description += " of " + w.Channel
	}
	return description
}

// GetSiteWindow returns the window of site_bits_ratio: the first reach window, for all channels.
// It reports false if the scenario has no such window, or no site_mbps.
func (s *Scenario) GetSiteWindow() (Window, bool) {
	if s.Topology.SiteMbps == 0 || len(s.Expect.Reach) == 0 {
		return Window{}, false
	}
	return Window{FromS: s.Expect.Reach[0].FromS, ToS: s.Expect.Reach[0].ToS}, true
}

// GetCeiling returns the viewer-seconds by which the window's on-time segments are divided.
func (s *Scenario) GetCeiling(window Window) float64 {
	switch {
	case window.CeilingViewerS > 0:
		return window.CeilingViewerS
	case window.Channel != "":
		return s.Channels[s.FindChannel(window.Channel)].Viewers.Integrate(window.FromS, window.ToS)
	}
	return s.IntegrateViewers(window.FromS, window.ToS)
}

// Limit is a bound on one scalar metric.
type Limit struct {
	Key       string
	Metric    string
	IsMinimum bool
	Value     float64
}

// isMinimumByDefault lists the scalar metrics, and for each whether a limit
// without a suffix is a lower bound.
var isMinimumByDefault = map[string]bool{
	"join_answer_p99_s":        false,
	"unanswered_joins":         false,
	"wait_p99_s":               false,
	"accurate_estimate_share":  true,
	"first_segment_p99_s":      false,
	"delivery_p99_s":           false,
	"delivery_worst_s":         false,
	"part_delay_p50_s":         false,
	"part_delay_p99_s":         false,
	"part_delay_worst_s":       false,
	"hls_part_delay_p99_s":     false,
	"early_handoff_share":      false,
	"first_part_p99_s":         false,
	"first_picture_p50_s":      false,
	"first_picture_p95_s":      false,
	"excused_share":            false,
	"ack_p99_s":                false,
	"acked_share":              true,
	"full_ladder_share_at_end": true,
	"group_fairness":           true,
	"origin_reads_per_segment": false,
	"site_bits_ratio":          false,
	"cloud_node_s":             false,
	"cloud_nodes_at_end":       false,
	"peak_viewers":             true,
	"peak_broadcasters":        true,
}

// ListLimits returns the scalar limits sorted by key.
func (e Expect) ListLimits() []Limit {
	var limits []Limit
	for _, key := range slices.Sorted(maps.Keys(e.Limits)) {
		limit := Limit{Key: key, Metric: key, IsMinimum: isMinimumByDefault[key], Value: e.Limits[key]}
		if metric, found := strings.CutSuffix(key, "_min"); found {
			limit.Metric, limit.IsMinimum = metric, true
		} else if metric, found := strings.CutSuffix(key, "_max"); found {
			limit.Metric, limit.IsMinimum = metric, false
		}
		limits = append(limits, limit)
	}
	return limits
}
