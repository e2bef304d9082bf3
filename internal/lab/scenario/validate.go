package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Limits on a scenario's size. They bound the memory of the plan and the records.
const (
	MaxDurationS   = 86400
	MaxClientCount = 20_000_000
	MaxNodeCount   = 10_000
	MaxListLength  = 255 // regions, channels, classes and give_up entries
)

// UnnamedPrefix starts the stream name of every unnamed channel.
const UnnamedPrefix = "tail-"

const (
	shareTolerance = 0.011
	minPeriodS     = 0.01
	maxRate        = 1e9
	minChunkMs     = 20
	maxFloodRate   = 100_000
	// minCPUCores is the kernel's least quota, 1 ms, in its longest period, 1 s.
	minCPUCores, maxCPUCores = 0.001, 1024
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// validator collects every error, each prefixed with its key.
type validator struct {
	*Scenario
	errors []error
}

func (v *validator) require(condition bool, key, format string, arguments ...any) {
	if !condition {
		v.errors = append(v.errors, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, arguments...)))
	}
}

func (v *validator) checkRange(key string, value, minimum, maximum float64) {
	v.require(value >= minimum && value <= maximum, key, "%.10g is outside the range %.10g to %.10g", value, minimum, maximum)
}

func (v *validator) checkRate(key string, value float64) { v.checkRange(key, value, 0.001, maxRate) }

// checkCPUCores accepts 0, which is no quota.
func (v *validator) checkCPUCores(key string, cores float64) {
	if cores != 0 {
		v.checkRange(key, cores, minCPUCores, maxCPUCores)
	}
}

func (v *validator) checkName(key, name string, seen map[string]bool) {
	v.require(namePattern.MatchString(name), key, "%q must be 1 to 64 letters, digits, '_', '.' or '-', and start with a letter or digit", name)
	v.require(!seen[name], key, "%q is used twice", name)
	seen[name] = true
}

func (v *validator) checkLength(key string, length, minimum int) {
	v.require(length >= minimum && length <= MaxListLength, key, "has %d entries; expected %d to %d", length, minimum, MaxListLength)
}

func (v *validator) checkTotalShare(key string, total float64) {
	v.require(math.Abs(total-1) <= shareTolerance, key, "shares add up to %.4g; expected 1", total)
}

// Validate returns all errors in the scenario, each naming its key and cause.
func (s *Scenario) Validate() error {
	v := &validator{Scenario: s}
	v.require(strings.TrimSpace(s.Name) != "", "name", "must not be empty")
	v.checkRange("duration_s", s.DurationS, 1, MaxDurationS)
	v.checkRange("byte_divisor", s.ByteDivisor, 0.01, 1e6)
	v.checkRenditions()
	v.checkPaths()
	v.checkTopology()
	v.checkBroadcasters()
	v.checkChannels()
	v.checkViewers()
	v.checkSales()
	v.checkFaults()
	v.checkExpect()
	return errors.Join(v.errors...)
}

func (v *validator) checkRenditions() {
	v.require(len(v.Renditions) >= 1 && len(v.Renditions) <= segment.MaxRenditions, "renditions", "has %d entries; expected 1 to %d", len(v.Renditions), segment.MaxRenditions)
	names, totalShare := map[string]bool{}, 0.0
	for index, rendition := range v.Renditions {
		key := fmt.Sprintf("renditions[%s]", rendition.Name)
		v.checkName(key+".name", rendition.Name, names)
		v.checkRate(key+".kbps", rendition.Kbps)
		v.checkRange(key+".share", rendition.Share, 0, 1)
		v.require(v.ByteDivisor <= 0 || v.GetSegmentBytes(index) >= 1, key+".kbps", "%g with byte_divisor %g gives an empty segment", rendition.Kbps, v.ByteDivisor)
		v.require(index == 0 || rendition.Kbps > v.Renditions[index-1].Kbps, key+".kbps", "%g must be above the previous rendition's", rendition.Kbps)
		totalShare += rendition.Share
	}
	v.checkTotalShare("renditions", totalShare)
}

func (v *validator) checkTopology() {
	topology := v.Topology
	v.checkLength("topology.edges.per_region", len(topology.Edges.PerRegion), 1)
	names := map[string]bool{}
	for _, region := range topology.Edges.PerRegion {
		v.checkName("topology.edges.per_region", region.Name, names)
		v.checkRange("topology.edges.per_region."+region.Name, float64(region.EdgeCount), 1, MaxNodeCount)
	}
	v.require(len(topology.Edges.Mbps) > 0, "topology.edges.mbps", "must not be empty")
	for index, mbps := range topology.Edges.Mbps {
		v.checkRate(fmt.Sprintf("topology.edges.mbps[%d]", index), mbps)
	}
	v.checkRange("topology.central.count", float64(topology.Central.Count), 0, MaxNodeCount)
	if topology.Central.Count > 0 {
		v.checkRate("topology.central.mbps", topology.Central.Mbps)
	}
	v.checkRange("topology.origins.shards", float64(topology.Origins.Shards), 1, 256)
	v.checkRate("topology.origins.ingress_mbps", topology.Origins.IngressMbps)
	v.checkRate("topology.origins.egress_mbps", topology.Origins.EgressMbps)
	v.checkRange("topology.directory.replicas", float64(topology.Directory.Replicas), 1, 9)
	if topology.SiteMbps != 0 {
		v.checkRate("topology.site_mbps", topology.SiteMbps)
	}
	if topology.TLS != nil {
		checkChoice(v, "topology.tls.key", topology.TLS.Key, KeyECDSA, KeyRSA2048)
	}
	v.checkCPUCores("topology.edges.cpu_cores", topology.Edges.CPUCores)
	v.checkCPUCores("topology.central.cpu_cores", topology.Central.CPUCores)
	v.checkCPUCores("topology.origins.cpu_cores", topology.Origins.CPUCores)
	cloud := topology.Cloud
	if cloud == nil {
		return
	}
	v.checkRate("topology.cloud.mbps", cloud.Mbps)
	v.checkCPUCores("topology.cloud.cpu_cores", cloud.CPUCores)
	v.checkRange("topology.cloud.quota", float64(cloud.Quota), 0, MaxNodeCount)
	v.checkRange("topology.cloud.initial", float64(cloud.Initial), 0, float64(cloud.Quota))
	for index, boot := range cloud.BootS {
		v.checkRange(fmt.Sprintf("topology.cloud.boot_s[%d]", index), boot.Seconds, 0, MaxDurationS)
	}
	for index, interval := range cloud.Refuses {
		v.require(interval[0] >= 0 && interval[0] < interval[1], fmt.Sprintf("topology.cloud.refuses[%d]", index), "%v must be [start, end] with 0 <= start < end", interval)
	}
}

func (v *validator) checkCurve(key string, curve Curve) {
	v.require(len(curve) > 0, key, "must have at least one [second, count] point")
	previousS := 0.0
	for index, point := range curve {
		pointKey := fmt.Sprintf("%s[%d]", key, index)
		v.require(point[0] >= previousS, pointKey, "second %g is before %g; seconds must not decrease", point[0], previousS)
		v.checkRange(pointKey, point[1], 0, MaxClientCount)
		previousS = point[0]
	}
}

func (v *validator) checkSession(key string, session *Session) {
	if session != nil {
		v.checkRange(key+".median_s", session.MedianS, 0.1, 1e9)
		v.checkRange(key+".sigma", session.Sigma, 0, 10)
	}
}

func (v *validator) checkBroadcasters() {
	broadcasters := v.Broadcasters
	v.checkCurve("broadcasters.count", broadcasters.Count)
	if broadcasters.MeanSessionS != 0 {
		v.checkRange("broadcasters.mean_session_s", broadcasters.MeanSessionS, 0.1, 1e9)
	}
	v.checkRange("broadcasters.resend_buffer_s", broadcasters.ResendBufferS, 0, MaxDurationS)
	v.checkRate("broadcasters.uplink_x_bitrate", broadcasters.UplinkXBitrate)
	v.checkRange("broadcasters.chunk_ms", float64(broadcasters.ChunkMs), minChunkMs, 1000)
	v.checkRange("broadcasters.keyframe_share", broadcasters.KeyframeShare, 0, 1)
	v.checkRange("broadcasters.accept_lower_share", broadcasters.AcceptLowerShare, 0, 1)
	peak := broadcasters.Count.FindPeak()
	v.require(v.LongTail == nil || v.LongTail.Viewers.FindPeak() == 0 || peak > float64(len(v.Channels)) || slices.ContainsFunc(v.Channels, func(c Channel) bool { return c.LiveFromS > 0 }),
		"broadcasters.count", "peaks at %g, which leaves no unnamed channel for long_tail beside the %d named channels", peak, len(v.Channels))
}

func (v *validator) checkChannels() {
	v.checkLength("channels", len(v.Channels), 0)
	names := map[string]bool{}
	for index, channel := range v.Channels {
		key := fmt.Sprintf("channels[%d]", index)
		v.checkName(key+".name", channel.Name, names)
		v.require(!strings.HasPrefix(channel.Name, UnnamedPrefix), key+".name", "the prefix %q is reserved for unnamed channels", UnnamedPrefix)
		v.checkCurve(key+".viewers", channel.Viewers)
		v.checkSession(key+".session", channel.Session)
		v.checkRange(key+".live_from_s", channel.LiveFromS, 0, v.DurationS)
		zeroWeightCount := 0
		for _, region := range slices.Sorted(maps.Keys(channel.RegionWeights)) {
			v.require(v.FindRegion(region) >= 0, key+".region_weights", "region %q is not in topology.edges.per_region", region)
			v.checkRange(key+".region_weights."+region, channel.RegionWeights[region], 0, 1e6)
			if channel.RegionWeights[region] == 0 {
				zeroWeightCount++
			}
		}
		v.require(zeroWeightCount == 0 || zeroWeightCount < len(v.Topology.Edges.PerRegion), key+".region_weights", "every region has weight 0")
		if channel.SwitchFrom != "" {
			v.require(v.FindChannel(channel.SwitchFrom) >= 0 && channel.SwitchFrom != channel.Name, key+".switch_from", "%q is not another named channel", channel.SwitchFrom)
		}
	}
	if tail := v.LongTail; tail != nil {
		v.checkCurve("long_tail.viewers", tail.Viewers)
		v.checkRange("long_tail.zipf", tail.Zipf, 0, 10)
		v.checkRange("long_tail.home_region_share", tail.HomeRegionShare, 0, 1)
		v.checkSession("long_tail.session", tail.Session)
	}
}

func (v *validator) checkViewers() {
	viewers := v.Viewers
	v.checkRange("viewers.accept_lower_share", viewers.AcceptLowerShare, 0, 1)
	v.checkRange("viewers.unclean_exit_share", viewers.UncleanExitShare, 0, 1)
	if ignore := viewers.IgnoreHint; ignore != nil {
		v.checkRange("viewers.ignore_hint.share", ignore.Share, 0, 1)
		v.checkRange("viewers.ignore_hint.retry_s", ignore.RetryS, minPeriodS, MaxDurationS)
	}
	totalShare := 0.0
	for _, share := range viewers.Players.ListShares() {
		v.checkRange("viewers.players", share, 0, 1)
		totalShare += share
	}
	v.checkTotalShare("viewers.players", totalShare)
	v.require(viewers.Players.HLSLowLatency == 0 || v.UsesHTTP2(), "viewers.players.hls_low_latency", "needs topology.tls.http2")
	v.checkLength("viewers.give_up", len(viewers.GiveUp), 0)
	totalShare = 0
	for index, giveUp := range viewers.GiveUp {
		v.checkRange(fmt.Sprintf("viewers.give_up[%d].share", index), giveUp.Share, 0, 1)
		v.checkRange(fmt.Sprintf("viewers.give_up[%d].after_s", index), giveUp.AfterS, minPeriodS, MaxDurationS)
		totalShare += giveUp.Share
	}
	v.require(totalShare <= 1+shareTolerance, "viewers.give_up", "shares add up to %.4g; expected at most 1", totalShare)
	v.checkLength("viewers.classes", len(viewers.Classes), 1)
	names, totalShare := map[string]bool{}, 0.0
	for index, class := range viewers.Classes {
		key := fmt.Sprintf("viewers.classes[%d]", index)
		v.checkName(key+".name", class.Name, names)
		v.checkRange(key+".share", class.Share, 0, 1)
		v.checkRange(key+".link_x_bitrate", class.LinkXBitrate, 0, maxRate)
		if class.Stalls != nil {
			v.checkRange(key+".stalls.every_s", class.Stalls.EveryS, minPeriodS, 1e9)
			v.checkRange(key+".stalls.for_s", class.Stalls.ForS, minPeriodS, 1e9)
		}
		totalShare += class.Share
	}
	v.checkTotalShare("viewers.classes", totalShare)
}

func (v *validator) checkSales() {
	for index, sale := range v.Sales {
		key := fmt.Sprintf("sales[%d]", index)
		v.checkName(key+".channel", sale.Channel, map[string]bool{})
		v.checkRange(key+".announced_s", sale.AnnouncedS, 0, v.DurationS)
		v.checkRange(key+".opens_s", sale.OpensS, 0, 1e9)
		v.require(sale.EndsS > sale.OpensS && sale.EndsS <= 1e9, key+".ends_s", "%g must be after opens_s (%g) and at most 1e9", sale.EndsS, sale.OpensS)
		v.checkRange(key+".expected_viewers", float64(sale.ExpectedViewers), 0, 1e9)
	}
}

func (v *validator) checkExpect() {
	checkWindows := func(metric string, windows []Window) {
		for index, window := range windows {
			key := fmt.Sprintf("expect.%s[%d]", metric, index)
			v.checkRange(key+".from_s", window.FromS, 0, v.DurationS)
			v.require(window.ToS > window.FromS && window.ToS <= v.DurationS, key+".to_s", "%g must be above from_s (%g) and at most duration_s (%g)", window.ToS, window.FromS, v.DurationS)
			v.require(window.CeilingViewerS >= 0, key+".ceiling_viewer_s", "%g must not be negative", window.CeilingViewerS)
			v.require(metric == "goodput" || window.CeilingViewerS == 0, key+".ceiling_viewer_s", "applies only to goodput")
			if window.Channel != "" {
				v.require(metric == "reach", key+".channel", "applies only to reach")
				v.require(v.FindChannel(window.Channel) >= 0, key+".channel", "%q is not a named channel", window.Channel)
			}
			v.checkRange(key+".min", window.Min, 0, 100)
		}
	}
	checkWindows("goodput", v.Expect.Goodput)
	checkWindows("reach", v.Expect.Reach)
	for _, limit := range v.Expect.ListLimits() {
		_, isKnown := isMinimumByDefault[limit.Metric]
		v.require(isKnown, "expect."+limit.Key, "unknown key; expected goodput, reach, or one of %s, with an optional _min or _max suffix", strings.Join(slices.Sorted(maps.Keys(isMinimumByDefault)), ", "))
		v.require(limit.Value >= 0, "expect."+limit.Key, "%g must not be negative", limit.Value)
		if limit.Metric == "site_bits_ratio" {
			_, hasWindow := v.GetSiteWindow()
			v.require(hasWindow, "expect."+limit.Key, "needs topology.site_mbps and a window in expect.reach")
		}
	}
}
