package upstream

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
)

// This relay's heartbeats leave by the same link as its viewers' media, so its sources see whether that link queues.
const (
	// While viewers are late, egressWitnessCount sources get a heartbeat in each egressProbeInterval.
	egressWitnessCount  = 3
	egressProbeInterval = 90 * time.Millisecond
	// A link that is too slow delays minFullQueueShare of them. The bursts of one that keeps up delay fewer.
	minFullQueueShare = 0.5
	// maxProbeStaleness allows for one retransmission on a short path, in either direction.
	maxProbeStaleness = 450 * time.Millisecond
)

// egressProbe asks the sources whether this relay's own link is full.
type egressProbe struct {
	startedAt, sentAt time.Time // zero while there is no probe
}

// AreLinksClear reports whether this relay's heartbeats are known to meet no standing queue and no heavy loss.
func (r *Router) AreLinksClear() bool { return r.state.Load().areLinksClear }

// update sends the heartbeats that are due, and returns Router.AreLinksClear.
func (p *egressProbe) update(now time.Time, sources []*Source, isSuspect bool) bool {
	if !isSuspect {
		*p = egressProbe{}
	} else if p.startedAt.IsZero() {
		p.startedAt = now
	}
	isDue := isSuspect && now.Sub(p.sentAt) >= egressProbeInterval
	if isDue {
		p.sentAt = now
	}
	witnessCount, clearCount := 0, 0
	for _, source := range sources {
		if source.connection == nil || witnessCount == egressWitnessCount {
			continue
		}
		if isDue {
			source.connection.link.SendHeartbeat()
		}
		witnessCount++
		clearCount += countIf(p.isClear(now, &source.peer))
	}
	return 2*clearCount > witnessCount
}

// isClear is false for a source that is late, or of a release that does not measure the queue.
func (p *egressProbe) isClear(now time.Time, peer *link.PeerState) bool {
	// Before the probe, heartbeats were a second apart.
	isProbing := !p.startedAt.IsZero() && now.Sub(p.startedAt) > maxProbeStaleness
	isLost := peer.Staleness > maxProbeStaleness || isProbing && peer.PeerStaleness > maxProbeStaleness
	return peer.HasQueueShare && peer.QueueShare < minFullQueueShare && !isLost
}
