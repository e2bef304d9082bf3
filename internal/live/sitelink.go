package live

import (
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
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

// GetOutsideSentSize returns the total of the wire bytes of media that have been written to relays outside the site.
func (s *Server) GetOutsideSentSize() float64 { return float64(s.outsideSentSize.Load()) }

// AreMostPeersAfterCut reports whether most subscribers have link.ConditionAfterCut. Their own heartbeats are too rare
// to show a short cut.
func (s *Server) AreMostPeersAfterCut() bool {
	return s.isTrueOfMostPeers(func(peer *Peer) bool {
		return peer.link.GetPeerState().Conditions&link.ConditionAfterCut != 0
	})
}

// ListQueueShares returns link.PeerState.QueueShare of the subscribers outside the site that are heard, in any order.
func (s *Server) ListQueueShares() (shares []float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for peer := range s.peers {
		if len(peer.subscribers) == 0 || !peer.isOutsideSite() {
			continue
		}
		if state := peer.link.GetPeerState(); state.HasQueueShare && state.Silence < maxSubscriberSilence {
			if peer.link.GetPeerStaleness()+peer.backlog.GetDelay() >= standingQueueLag {
				state.QueueShare = 1
			}
			shares = append(shares, state.QueueShare)
		}
	}
	return shares
}

// A subscriber that lags by standingQueueLag is behind a queue that no burst explains. Its own count is then late too.
const standingQueueLag = timing.NominalSegmentDuration

// maxSubscriberSilence allows for the interval of a subscriber's heartbeats.
const maxSubscriberSilence = timing.LeaseRenewalInterval + link.StalenessLimit
