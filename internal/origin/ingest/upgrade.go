package ingest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// unwatchedShare replaces ingestShare for the higher renditions of a stream that has no audience, if its broadcaster
	// accepts starting without them. A running broadcast is never lowered, so the rest is kept for streams that gain one.
	unwatchedShare = 0.75

	// The broadcasts expected soon are arrivalForecastFactor times those admitted in the last arrivalAveragingTime.
	arrivalForecastFactor = 2
	arrivalAveragingTime  = 10 * time.Second

	// offerTimeout is how long an offer of an upgrade counts against the capacity, and offerInterval when it is repeated.
	offerTimeout  = 2 * time.Second
	offerInterval = 10 * time.Second
	// maxPendingOffers bounds the directory's commits and the connections that upgrades cause at once.
	maxPendingOffers = 32
	// offerStartDelay lets the broadcasts of a restarted hall resume, and their audiences be reported, before it offers.
	offerStartDelay = 5 * time.Second
)

// arrivalForecast is the rate that the broadcasts expected soon will ask for. It reads no clock.
type arrivalForecast struct {
	fullRate    float64 // with every rendition
	minimumRate float64 // with the renditions that they cannot start without
	decayedAt   time.Time
}

func (f *arrivalForecast) decay(now time.Time) {
	factor := math.Exp(-max(now.Sub(f.decayedAt), 0).Seconds() / arrivalAveragingTime.Seconds())
	f.fullRate, f.minimumRate, f.decayedAt = factor*f.fullRate, factor*f.minimumRate, now
}

func (f *arrivalForecast) add(now time.Time, admitted *attachment) {
	f.decay(now)
	f.fullRate += arrivalForecastFactor * max(admitted.rate, admitted.fullRate)
	f.minimumRate += arrivalForecastFactor * admitted.minimumRate
}

// getUpgradeRate returns the rate that is free for renditions which their broadcaster can do without.
func (t *table) getUpgradeRate(now time.Time, unit broadcastLoad, isWatched bool) (freeRate float64, limit wire.Limit) {
	t.arrivals.decay(now)
	share, expectedRate := unwatchedShare, t.arrivals.fullRate
	if isWatched {
		share, expectedRate = ingestShare, t.arrivals.minimumRate
	}
	freeRate, limit = t.capacity.getFreeRate(now, t.reserved, unit, share)
	return freeRate - expectedRate - t.queue.rate, limit
}

// awaitsUpgrade reports whether the stream's broadcaster has renditions that it does not send.
func (s *streamState) awaitsUpgrade() bool { return s.State == wire.StateLive && s.fullRate > s.rate }

// pickUpgrades returns the streams to offer their whole ladder now, the most watched first. audiences is by stream name.
func (t *table) pickUpgrades(now time.Time, audiences map[string]int) (picked []*streamState) {
	type candidate struct {
		*streamState
		viewerCount int
	}
	var candidates []candidate
	var pending broadcastLoad
	for _, stream := range t.streams {
		switch age := now.Sub(stream.offeredAt); {
		case !stream.awaitsUpgrade() || len(stream.standby) > 0 || stream.fullRate > ingestShare*t.capacity.ingressRate:
		case age < offerTimeout:
			pending = broadcastLoad{pending.count + 1, pending.rate + stream.fullRate - stream.rate}
		case age >= offerInterval:
			candidates = append(candidates, candidate{stream, audiences[stream.name]})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.viewerCount, a.viewerCount) })
	for _, next := range candidates[:min(len(candidates), max(maxPendingOffers-pending.count, 0))] {
		pending.rate += next.fullRate - next.rate
		if freeRate, _ := t.getUpgradeRate(now, broadcastLoad{rate: pending.rate}, next.viewerCount > 0); pending.rate > freeRate {
			break
		}
		next.offeredAt, picked = now, append(picked, next.streamState)
	}
	return picked
}

// offerUpgradesLocked offers nothing while the peer hall is unreachable: a ladder changes only when acks are prompt.
func (h *Hall) offerUpgradesLocked(now time.Time, audiences map[string]int) {
	if now.Sub(h.startedAt) < offerStartDelay || !h.options.IsPeerReachable() {
		return
	}
	for _, stream := range h.table.pickUpgrades(now, audiences) {
		for _, attached := range stream.attachments {
			attached.gateway.conn.SendLazily(wire.UpgradeOffer{ID: attached.id})
		}
		h.metrics.upgradeOffers.Inc()
	}
}
