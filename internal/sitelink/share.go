package sitelink

import (
	"cmp"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// After maxHintAge a relay goes by its own measurements.
	maxHintAge = 1500 * time.Millisecond
	// backlogTime is how long after a cut the link may be sending its backlog.
	backlogTime   = 12 * time.Second
	minRateWindow = 900 * time.Millisecond
	// Above its limit a copy needs twice the viewers for each further audienceStepShare.
	audienceStepShare = 0.02
	// From limitedCopyShare of their limit, the copies of admitted viewers need reservations too.
	limitedCopyShare = 0.75
	// One segment of a stream with largeStreamShare of the site's use occupies a full link for a measurable time.
	largeStreamShare = 0.02
	// minPacingFactor times their reserved rate lets the viewers above a relay's share catch up.
	minPacingFactor = 1.1
)

type sentSize struct {
	at   time.Time
	size float64
}

// Share is one central relay's part of the budget.
type Share struct {
	Estimator
	// Weight is the relay's fraction of the central relays' links.
	Weight float64

	budget    Budget
	own       topology.SiteLinkUse
	sentSizes []sentSize // oldest first
	cutAt     time.Time

	hint      topology.SiteLinkHint
	hintAt    time.Time
	ownAtHint topology.SiteLinkUse
}

// NewShare returns a share that has no limit before the first Observe.
func NewShare(config Config) *Share {
	return &Share{Estimator: Estimator{Config: config}, Weight: 1, budget: NewUnlimitedBudget()}
}

// SetHint records the directory's sums, unless it has none.
func (s *Share) SetHint(receivedAt time.Time, hint topology.SiteLinkHint) {
	if hint.RelayCount > 0 {
		s.hint, s.hintAt, s.ownAtHint = hint, receivedAt, s.own
	}
}

// Evidence is what one central relay sends over the link, and hears of it.
type Evidence struct {
	CopyRates, ViewerRates map[string]float64 // by stream
	// QueueShares has the share of the time in which each subscriber outside the site has seen a queue.
	QueueShares []float64
	// SentSize is the total of the wire bytes written for both.
	SentSize float64
	// IsCut says that most of the subscribers are silent.
	IsCut bool
}

// Observe renews the budget. It sorts evidence.QueueShares.
func (s *Share) Observe(now time.Time, evidence *Evidence) {
	if evidence.IsCut {
		s.cutAt = now
	}
	s.own = s.sumEvidence(evidence)
	s.own.SentRate = s.measureSentRate(now, evidence.SentSize)
	s.budget = s.Estimator.Observe(now, s.estimateSiteUse(now), now.Sub(s.cutAt) < backlogTime)
}

// measureSentRate returns the mean of about one segment's duration, since the writes come in bursts.
func (s *Share) measureSentRate(now time.Time, size float64) int64 {
	s.sentSizes = append(s.sentSizes, sentSize{now, size})
	for len(s.sentSizes) > 2 && now.Sub(s.sentSizes[1].at) >= minRateWindow {
		s.sentSizes = s.sentSizes[1:]
	}
	oldest := s.sentSizes[0]
	return int64((size - oldest.size) / max(now.Sub(oldest.at), minRateWindow).Seconds())
}

// sumEvidence adds integers, so that the order of a map does not decide the result.
func (s *Share) sumEvidence(evidence *Evidence) (use topology.SiteLinkUse) {
	use.QueueShare, use.IsMeasured = selectQueueShare(evidence.QueueShares)
	rates := map[string]int64{}
	for stream, rate := range evidence.CopyRates {
		use.CopyRate += int64(rate)
		rates[stream] += int64(rate)
	}
	for stream, rate := range evidence.ViewerRates {
		use.ViewerRate += int64(rate)
		rates[stream] += int64(rate)
	}
	siteRate := max(s.hint.CopyRate+s.hint.ViewerRate, use.CopyRate+use.ViewerRate)
	for stream, rate := range rates {
		if cmp.Or(cmp.Compare(rate, use.BurstRate), cmp.Compare(stream, use.BurstStream)) > 0 {
			use.BurstRate, use.BurstStream = rate, stream
		}
		if float64(rate) >= largeStreamShare*float64(siteRate) {
			use.LargeRate += rate
		}
	}
	return use
}

// estimateSiteUse returns the latest hint. Without a recent one, the other relays are assumed to have gained or lost
// viewers as this one has. Copies are uneven, and move between relays, so they stay as hinted.
func (s *Share) estimateSiteUse(now time.Time) topology.SiteLinkUse {
	use := s.hint.SiteLinkUse
	if now.Sub(s.hintAt) < maxHintAge {
		return use
	}
	if s.hint.RelayCount == 0 {
		use.CopyRate = int64(float64(s.own.CopyRate) / s.Weight)
	}
	addedRate := int64(float64(s.own.ViewerRate-s.ownAtHint.ViewerRate) / s.Weight)
	addedBurstRate := int64(float64(s.own.BurstRate-s.ownAtHint.BurstRate) / s.Weight)
	use.ViewerRate = max(use.ViewerRate+addedRate, s.own.ViewerRate)
	use.BurstRate = max(use.BurstRate+min(addedBurstRate, addedRate), s.own.BurstRate)
	use.SentRate = max(use.SentRate+int64(float64(s.own.SentRate-s.ownAtHint.SentRate)/s.Weight), s.own.SentRate)
	use.LargeRate = min(use.LargeRate, use.CopyRate+use.ViewerRate)
	if s.own.IsMeasured {
		use.QueueShare, use.IsMeasured = s.own.QueueShare, true
	}
	return use
}

// GetBudget returns the whole site's budget.
func (s *Share) GetBudget() Budget { return s.budget }

// IsSaturatedForAll reports whether the link is saturated by the evidence of several relays, so that this one's own link
// is not the cause.
func (s *Share) IsSaturatedForAll() bool {
	return s.budget.IsSaturated && s.hint.RelayCount > 1 && s.observedAt.Sub(s.hintAt) < maxHintAge
}

// GetOwnUse returns the use of the latest Observe.
func (s *Share) GetOwnUse() topology.SiteLinkUse { return s.own }

// GetViewerLimit returns the rate up to which this relay may reserve for viewers of purpose. It may be +Inf.
func (s *Share) GetViewerLimit(purpose Purpose) float64 {
	return s.Weight * s.budget.ViewerLimits[purpose]
}

// HasCapacityForCopy reports whether this relay, whose copies take copyRate, may add one for viewerCount viewers. Copies
// are uneven, so the relays share what is free, and not the limit. A crowd's copy may exceed it, and the least watched
// ones then yield.
func (s *Share) HasCapacityForCopy(copyRate float64, viewerCount int) bool {
	limit := s.budget.CopyLimit * (1 + audienceStepShare*math.Log2(float64(max(viewerCount, 1))))
	addedRate := copyRate - float64(s.ownAtHint.CopyRate)
	return addedRate < s.Weight*(limit-float64(s.hint.CopyRate))
}

// AreCopiesLimited reports whether the copies are near their limit.
func (s *Share) AreCopiesLimited() bool {
	return float64(max(s.hint.CopyRate, s.own.CopyRate)) >= limitedCopyShare*s.budget.CopyLimit
}

// GetPacingRate returns the rate at which this relay may write to its viewers. It is +Inf unless the link's rate is
// declared: the estimate depends on their bursts.
func (s *Share) GetPacingRate() float64 {
	if s.DeclaredRate == 0 {
		return math.Inf(1)
	}
	minRate := max(minPacingFactor*float64(s.own.ViewerRate), minBurstShare*s.RelayRate)
	return max(s.GetViewerLimit(PurposeLastResort), minRate)
}
