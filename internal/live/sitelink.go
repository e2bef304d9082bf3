package live

import (
	"cmp"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// isOutsideSite reports whether a central relay reaches p over the site's link.
func (p *Peer) isOutsideSite() bool { return p.tier != topology.TierCentral }

func (p *subscriber) setOutsideRate(rate int64) {
	if p.peer.isOutsideSite() {
		p.stream.outsideRate.Add(rate - p.outsideRate)
		p.server.outsideRate.Add(rate - p.outsideRate)
		p.outsideRate = rate
	}
}

// GetOutsideRates returns the promised rate of each stream that has subscribers outside the site.
func (s *Server) GetOutsideRates() map[string]float64 {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	rates := map[string]float64{}
	for name, stream := range s.table.streams {
		if rate := stream.outsideRate.Load(); rate > 0 {
			rates[name] = float64(rate)
		}
	}
	return rates
}

// EndLeastWatched ends subscriptions of relays outside the site whose rates add up to about excessRate, from the lowest
// Rank up, and returns their count. It spares those of over maxAudience viewers. Unless that is +Inf, it also spares
// the popular ones of its most watched stream, since other parents may have a long tail left.
func (s *Server) EndLeastWatched(excessRate, maxAudience float64) (endedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copies, highestAudience := s.listCopiesLocked(), 0
	for _, each := range copies {
		highestAudience = max(highestAudience, each.stream.GetRemoteAudience())
	}
	for _, each := range copies {
		isMostWatched := each.stream.GetRemoteAudience() >= highestAudience && IsPopular(each.Audience)
		isSpared := float64(each.Audience) > maxAudience || isMostWatched && !math.IsInf(maxAudience, 1)
		if isSpared || 2*excessRate < each.Rate {
			continue
		}
		excessRate -= each.Rate
		endedCount++
		each.peer.link.Send(wire.Reservation{ID: each.id, Answer: wire.AnswerEnded})
		s.removeLocked(each.subscriber)
	}
	return endedCount
}

// outsideCopy is a subscription whose media crosses the site's link.
type outsideCopy struct {
	*subscriber
	Rank
}

// listCopiesLocked returns the least watched first. It leaves out the relays of the previous release, which would only
// subscribe at another parent.
func (s *Server) listCopiesLocked() (copies []outsideCopy) {
	for peer := range s.peers {
		if peer.link.GetPeerState().Version < link.Version {
			continue
		}
		for _, each := range peer.subscribers {
			each.stream.mutex.Lock()
			rate := each.outsideRate
			each.stream.mutex.Unlock()
			if rate > 0 {
				copies = append(copies, outsideCopy{each, Rank{int(each.subscription.audience.Load()), float64(rate)}})
			}
		}
	}
	slices.SortFunc(copies, func(a, b outsideCopy) int {
		return cmp.Or(CompareRanks(b.Rank, a.Rank), compareSerials(b.subscriber, a.subscriber))
	})
	return copies
}

// GetOutsideSentSize returns the total of the wire bytes of media that have been written to relays outside the site.
func (s *Server) GetOutsideSentSize() float64 { return float64(s.outsideSentSize.Load()) }

// AreMostPeersAfterCut reports whether most subscribers have link.ConditionAfterCut. Their own heartbeats are too rare
// to show a short cut.
func (s *Server) AreMostPeersAfterCut() bool { return s.isReportedByMostPeers(link.ConditionAfterCut) }

// AreMostPeersUnsteady reports whether most subscribers have link.ConditionUnsteady.
func (s *Server) AreMostPeersUnsteady() bool { return s.isReportedByMostPeers(link.ConditionUnsteady) }

func (s *Server) isReportedByMostPeers(condition link.Conditions) bool {
	return s.isTrueOfMostPeers(func(peer *Peer) bool { return peer.link.GetPeerState().Conditions&condition != 0 })
}

// MeasureQueues returns link.PeerState.QueueShare of the subscribers outside the site that are heard, in any order, and
// the rate of those that lag by standingQueueLag.
func (s *Server) MeasureQueues() (shares []float64, lateRate float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for peer := range s.peers {
		if len(peer.subscribers) == 0 || !peer.isOutsideSite() {
			continue
		}
		if state := peer.link.GetPeerState(); state.HasQueueShare && state.Silence < maxSubscriberSilence {
			if peer.link.GetPeerStaleness()+peer.backlog.GetDelay() >= standingQueueLag {
				state.QueueShare = 1
				lateRate += peer.backlog.GetRate()
			}
			shares = append(shares, state.QueueShare)
		}
	}
	return shares, lateRate
}

// A subscriber that lags by standingQueueLag is behind a queue that no burst explains. Its own count is then late too.
const standingQueueLag = timing.NominalSegmentDuration

// maxSubscriberSilence allows for the interval of a subscriber's heartbeats.
const maxSubscriberSilence = timing.LeaseRenewalInterval + link.StalenessLimit
