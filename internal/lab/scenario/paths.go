package scenario

import (
	"fmt"
	"time"
)

const (
	// PathQueueTime is the length of the queue of a PathClass with Mbps.
	PathQueueTime = 200 * time.Millisecond
	// MaxPathClassCount bounds the classes of viewers, and those of broadcasters.
	MaxPathClassCount = 16

	maxPathDelayMs = 10_000
	// minPathMbps, after byte_divisor, carries a full packet in 12 s.
	minPathMbps = 0.001
)

// Paths describes the delay and loss between the site, the other nodes and the clients.
type Paths struct {
	// Site lies between the directory, origins and central relays and everything else.
	Site SitePath `yaml:"site,flow,omitempty"`
	// A tier without classes has no delay and no loss of its own.
	Viewers      []PathClass `yaml:"viewers,omitempty"`
	Broadcasters []PathClass `yaml:"broadcasters,omitempty"`
}

// SitePath is the path to the site. LossPercent applies to each packet in each direction.
type SitePath struct {
	RoundTripMs float64 `yaml:"rtt_ms,omitempty"`
	LossPercent float64 `yaml:"loss_percent,omitempty"`
}

// PathClass is the access network of a share of the clients. Every value applies to both directions.
type PathClass struct {
	Name  string  `yaml:"name" required:"true"`
	Share float64 `yaml:"share" required:"true"`
	// RoundTripMs is the mean. Each direction varies uniformly over a range of JitterMs, without reordering.
	RoundTripMs float64 `yaml:"rtt_ms,omitempty"`
	JitterMs    float64 `yaml:"jitter_ms,omitempty"`
	LossPercent float64 `yaml:"loss_percent,omitempty"`
	// Mbps is each client's nominal rate; 0 is unlimited.
	Mbps float64 `yaml:"mbps,omitempty"`
	// MaxMissedShare of the segments due at the class's viewers, or from its broadcasters, may be missed.
	MaxMissedShare float64 `yaml:"max_missed_share,omitempty"`
}

// Milliseconds converts a value in milliseconds to a duration.
func Milliseconds(milliseconds float64) time.Duration { return Seconds(milliseconds / 1000) }

// GetOneWayDelay returns the delay of each direction.
func (p SitePath) GetOneWayDelay() time.Duration { return Milliseconds(p.RoundTripMs / 2) }

// GetOneWayDelays returns the least delay of each direction, and the most that jitter adds to it.
func (c PathClass) GetOneWayDelays() (minimum, jitter time.Duration) {
	return Milliseconds((c.RoundTripMs - c.JitterMs) / 2), Milliseconds(c.JitterMs)
}

// MayChooseRendition reports whether a viewer in the path class with the given index may lower its own rendition.
// That needs a path with loss or a rate.
func (s *Scenario) MayChooseRendition(classIndex int, player Player, acceptsLower bool) bool {
	class := s.GetPathClass(TierViewer, classIndex)
	return (class.LossPercent > 0 || class.Mbps > 0) && (acceptsLower || player.IsHLS())
}

// MayDropRenditions reports whether a broadcaster in the path class with the given index may stop sending its highest
// renditions. That needs a path with loss or a rate.
func (s *Scenario) MayDropRenditions(classIndex int, acceptsLower bool) bool {
	class := s.GetPathClass(TierBroadcaster, classIndex)
	return (class.LossPercent > 0 || class.Mbps > 0) && acceptsLower
}

// ListPathClasses returns the classes of tier, which is TierViewer or TierBroadcaster.
func (s *Scenario) ListPathClasses(tier Tier) []PathClass {
	switch {
	case s.Paths == nil:
		return nil
	case tier == TierViewer:
		return s.Paths.Viewers
	}
	return s.Paths.Broadcasters
}

// GetPathClass returns the class of tier with the given index, or the zero class if tier has none.
func (s *Scenario) GetPathClass(tier Tier, index int) PathClass {
	if classes := s.ListPathClasses(tier); len(classes) > 0 {
		return classes[index]
	}
	return PathClass{}
}

// HasSiteLink reports whether the site is behind a link of its own, for its rate or for its path.
func (s *Scenario) HasSiteLink() bool { return s.Topology.SiteMbps > 0 || s.Paths != nil }

func (v *validator) checkPaths() {
	if v.Paths == nil {
		return
	}
	v.checkRange("paths.site.rtt_ms", v.Paths.Site.RoundTripMs, 0, maxPathDelayMs)
	v.checkRange("paths.site.loss_percent", v.Paths.Site.LossPercent, 0, 100)
	v.checkPathClasses("paths.viewers", v.Paths.Viewers)
	v.checkPathClasses("paths.broadcasters", v.Paths.Broadcasters)
}

func (v *validator) checkPathClasses(listKey string, classes []PathClass) {
	if len(classes) == 0 {
		return
	}
	v.require(len(classes) <= MaxPathClassCount, listKey,
		"has %d entries; expected at most %d", len(classes), MaxPathClassCount)
	names, totalShare := map[string]bool{}, 0.0
	for index, class := range classes {
		key := fmt.Sprintf("%s[%d]", listKey, index)
		v.checkName(key+".name", class.Name, names)
		v.checkRange(key+".share", class.Share, 0, 1)
		v.checkRange(key+".rtt_ms", class.RoundTripMs, 0, maxPathDelayMs)
		v.checkRange(key+".jitter_ms", class.JitterMs, 0, maxPathDelayMs)
		v.require(class.JitterMs <= class.RoundTripMs, key+".jitter_ms",
			"%g is above rtt_ms (%g), which would make a delay negative", class.JitterMs, class.RoundTripMs)
		v.checkRange(key+".loss_percent", class.LossPercent, 0, 100)
		v.checkRange(key+".max_missed_share", class.MaxMissedShare, 0, 1)
		if class.Mbps != 0 {
			v.checkRange(key+".mbps", class.Mbps, minPathMbps*v.ByteDivisor, maxRate)
		}
		totalShare += class.Share
	}
	v.checkTotalShare(listKey, totalShare)
}
