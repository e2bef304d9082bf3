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
	backlogTime = 12 * time.Second
	// A relay that has not run for maxObservationGap has a backlog of its own making, like that of a cut.
	maxObservationGap = time.Second
	minRateWindow     = 900 * time.Millisecond
	// Each doubling of a copy's audience takes its limit an equal step from the long tail's to that of a crowdAudience.
	crowdAudience = 64
	// Copies end in rounds, between which the hint shows their effect. Those of crowds are spared for crowdGraceTime.
	endingInterval = 1500 * time.Millisecond
	crowdGraceTime = 6 * time.Second
	// One segment of a stream with largeStreamShare of the site's use occupies a full link for a measurable time.
	largeStreamShare = 0.02
	// minPacingFactor times their reserved rate lets the viewers above a relay's share catch up.
	minPacingFactor = 1.1
)

// ownSample is a relay's total of sent bytes, and the rate of its copies, at one Observe.
type ownSample struct {
	at                 time.Time
	sentSize, copyRate float64
}

// Share is one central relay's part of the budget.
type Share struct {
	Estimator
	// Weight is the relay's fraction of the central relays' links.
	Weight float64

	budget  Budget
	own     topology.SiteLinkUse
	samples []ownSample // oldest first
	cutAt   time.Time

	recordings recordingMeter

	areSubscribersUnsteady bool
	excessSince, endedAt   time.Time // of the first and the latest round of endings

	hint      topology.SiteLinkHint
	hintAt    time.Time
	ownAtHint topology.SiteLinkUse
	// hintedCopyRate is the least of this relay's copies that the hint may include: its reports are up to a second old.
	hintedCopyRate float64
}

// NewShare returns a share that has no limit before the first Observe.
func NewShare(config Config) *Share {
	return &Share{Estimator: Estimator{Config: config}, Weight: 1, budget: NewUnlimitedBudget()}
}

// SetHint records the directory's sums, unless it has none.
func (s *Share) SetHint(receivedAt time.Time, hint topology.SiteLinkHint) {
	if hint.RelayCount == 0 {
		return
	}
	s.hint, s.hintAt, s.ownAtHint = hint, receivedAt, s.own
	s.hintedCopyRate = float64(s.own.CopyRate)
	for _, sample := range s.samples {
		s.hintedCopyRate = min(s.hintedCopyRate, sample.copyRate)
	}
}

// Evidence is what one central relay sends over the link, and hears of it.
type Evidence struct {
	CopyRates, ViewerRates map[string]float64 // by stream
	// QueueShares has the share of the time in which each subscriber outside the site has seen a queue.
	QueueShares []float64
	// LateRate is topology.SiteLinkUse.LateRate.
	LateRate float64
	// SentSize is the total of the wire bytes written for both.
	SentSize float64
	// RecordingSize is that of the recordings which this relay has sent, or let its children read from the halls.
	RecordingSize float64
	// IsCut says that most of the subscribers are silent.
	IsCut bool
	// AreSubscribersUnsteady says that most of them find several sources late, and not only this relay.
	AreSubscribersUnsteady bool
}

// Observe renews the budget. It sorts evidence.QueueShares.
func (s *Share) Observe(now time.Time, evidence *Evidence) {
	hasPaused := !s.observedAt.IsZero() && now.Sub(s.observedAt) > maxObservationGap
	if hasPaused {
		s.ceiling.slowSince = now
	}
	if evidence.IsCut || hasPaused {
		s.cutAt = now
	}
	s.areSubscribersUnsteady = evidence.AreSubscribersUnsteady
	s.own = s.sumEvidence(evidence)
	s.own.SentRate = s.measureSentRate(now, evidence.SentSize)
	s.recordings.addSample(now, evidence.RecordingSize)
	s.own.RecordingRate = int64(s.recordings.getRate(0))
	s.budget = s.Estimator.Observe(now, s.estimateSiteUse(now), now.Sub(s.cutAt) < backlogTime)
}

// measureSentRate returns the mean of about one segment's duration, since the writes come in bursts.
func (s *Share) measureSentRate(now time.Time, size float64) int64 {
	s.samples = append(s.samples, ownSample{now, size, float64(s.own.CopyRate)})
	for len(s.samples) > 2 && now.Sub(s.samples[1].at) >= minRateWindow {
		s.samples = s.samples[1:]
	}
	oldest := s.samples[0]
	return int64((size - oldest.sentSize) / max(now.Sub(oldest.at), minRateWindow).Seconds())
}

// sumEvidence adds integers, so that the order of a map does not decide the result.
func (s *Share) sumEvidence(evidence *Evidence) (use topology.SiteLinkUse) {
	use.QueueShare, use.IsMeasured = selectQueueShare(evidence.QueueShares)
	use.LateRate = int64(evidence.LateRate)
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
	if s.hint.RelayCount == 0 || s.budget.IsSaturated { // all relays then end copies alike
		use.CopyRate = max(use.CopyRate+int64(float64(s.own.CopyRate-s.ownAtHint.CopyRate)/s.Weight), s.own.CopyRate)
	}
	addedRate := int64(float64(s.own.ViewerRate-s.ownAtHint.ViewerRate) / s.Weight)
	addedBurstRate := int64(float64(s.own.BurstRate-s.ownAtHint.BurstRate) / s.Weight)
	use.ViewerRate = max(use.ViewerRate+addedRate, s.own.ViewerRate)
	use.BurstRate = max(use.BurstRate+min(addedBurstRate, addedRate), s.own.BurstRate)
	use.SentRate = max(use.SentRate+int64(float64(s.own.SentRate-s.ownAtHint.SentRate)/s.Weight), s.own.SentRate)
	use.RecordingRate = s.own.RecordingRate
	use.LargeRate = min(use.LargeRate, use.CopyRate+use.ViewerRate)
	if s.own.IsMeasured {
		use.QueueShare, use.IsMeasured = s.own.QueueShare, true
	}
	use.LateRate = int64(float64(s.own.LateRate) / s.Weight)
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
// are uneven, so the relays share what is free, and not the limit.
func (s *Share) HasCapacityForCopy(copyRate float64, viewerCount int) bool {
	limit := s.budget.TailCopyLimit
	switch {
	case s.budget.AreCopiesShort: // the backlog needs what has ended
		return false
	case math.IsInf(limit, 1):
		return true
	}
	crowdShare := min(math.Log2(float64(max(viewerCount, 1)))/math.Log2(crowdAudience), 1)
	limit += crowdShare * (s.budget.CrowdCopyLimit - limit)
	addedRate := copyRate - s.hintedCopyRate
	return addedRate < s.Weight*(limit-float64(s.hint.CopyRate))
}

// TakeCopyExcess returns the rate of the copies that this relay must end now, and the most viewers that each may have.
func (s *Share) TakeCopyExcess() (rate, maxAudience float64) {
	now := s.observedAt
	if s.budget.ExcessCopyShare == 0 || !s.areSubscribersUnsteady || now.Sub(s.endedAt) < endingInterval {
		return 0, 0
	}
	if now.Sub(s.endedAt) > 2*endingInterval {
		s.excessSince = now
	}
	s.endedAt, maxAudience = now, crowdAudience
	if now.Sub(s.excessSince) >= crowdGraceTime {
		maxAudience = math.Inf(1)
	}
	return s.budget.ExcessCopyShare * float64(s.own.CopyRate), maxAudience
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
