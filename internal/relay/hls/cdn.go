package hls

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// All that a CDN pulls of one stream is one session at a relay. It has its own feed, so that its playlists are those
// that any other relay would start with.

const (
	// The reservation is one copy of each pulled rendition, or cdnMargin times the measured pulls,
	// up to maxCopyCount copies.
	cdnMargin    = 1.25
	maxCopyCount = 64
	// cdnLinkShare of the link is open to first copies even at a full relay. A relay writes that much faster than it admits.
	cdnLinkShare = 0.02
	// cdnRateWindow smooths the measured pulls.
	cdnRateWindow = 4 * time.Second
	// sourceTimeout after its last pull, a relay is no longer taken for one of the CDN's sources.
	sourceTimeout = time.Hour
	// refusalTimeout after a refused rendition, the stream is reported as copied again.
	refusalTimeout = 3 * time.Second
	// maxTickInterval is exceeded only by a relay that was frozen.
	maxTickInterval = 1500 * time.Millisecond
)

// cdnPulls is what a CDN's session has beyond a viewer's.
type cdnPulls struct {
	servedSize atomic.Int64 // wire bytes since measuredAt
	listedAt   instant      // of the latest playlist; guarded by session.mutex
	drain      cdnDrain
	copyRate   atomic.Int64 // wire bytes per second of one copy of each pulled rendition
	// peerBuckets measure what each address requests. Addresses with the same hash share one.
	peerBuckets [peerBucketCount]tokenBucket

	// Guarded by Server.mutex.
	measuredAt instant
	rate       float64
	refusedAt  instant // of the latest pull of a rendition that could not be reserved, or 0
}

// acquireCDNSession returns the session of the CDN's pulls of r's stream, and sets r.show.
func (s *Server) acquireCDNSession(r *request, now instant) (current *session, err error) {
	if r.show, err = overflow.VerifyTicket(s.Keys, r.ticket, r.stream, s.Now()); err != nil {
		return nil, err
	}
	key := overflow.Directory + r.stream // a ticket has no slash
	s.mutex.RLock()
	current = s.sessions[key]
	s.mutex.RUnlock()
	if current != nil {
		return current, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return nil, errors.New("this relay has stopped")
	}
	if current = s.sessions[key]; current == nil {
		current = &session{
			server: s, ticket: key, feed: s.openFeed(strings.Clone(r.stream), now), startedAt: s.Now(),
			cdn:   &cdnPulls{measuredAt: now},
			entry: s.Admission.Open(s.Now(), r.stream, ledger.Cost{Kind: ledger.KindCDN}),
		}
		s.adoptSealHold(current)
		current.feed.sessionCount++
		current.activeAt.Store(int64(now))
		s.placeSession(current, placement{})
		s.sessions[key] = current
		s.ordered = append(s.ordered, current)
	}
	return current, nil
}

// canServeCDN reports whether this relay's playlists can be trusted to agree with the others'. If not, the CDN
// is told to pull from one of those.
func (s *Server) canServeCDN(e *exchange, now instant) bool {
	tickedAt := instant(s.tickedAt.Load())
	wasFrozen := tickedAt != 0 && now-tickedAt > maxTickInterval
	return !wasFrozen && !s.Admission.IsSealed() && !s.Upstream.IsLost(e.stream) && !s.isHandingOffCDN(e, now)
}

// The methods below need Server.mutex.

// removeCDNSessions discards feeds that have missed segments, before they list filler for them.
func (s *Server) removeCDNSessions() {
	for _, current := range s.listSessions() {
		if current.cdn != nil {
			s.removeSession(current)
		}
	}
}

func (s *Server) maintainCDNSession(current *session, now instant) {
	f, pulls := current.feed, current.cdn
	if isIdle := now-instant(current.activeAt.Load()) > sessionTimeout; isIdle || f.isLost {
		s.setSealPrevented(current, !isIdle && current.isOnlySource(now))
		s.removeSession(current)
		return
	}
	if elapsed := now - pulls.measuredAt; elapsed > 0 {
		window := max(elapsed, cdnRateWindow).Seconds()
		pulls.rate += (float64(pulls.servedSize.Swap(0)) - pulls.rate*elapsed.Seconds()) / window
		pulls.measuredAt = now
	}
	s.reserveForCDN(current)
	s.maintainCDNDrain(current, now)
}

// describeCopies returns topology.CDNReport.Copies.
func (s *Server) describeCopies(now instant) *topology.CDNCopies {
	if s.Self.Tier == topology.TierCloud || s.Overflow.GetCDNURL() == "" {
		return nil
	}
	shareRate := cdnLinkShare*s.Self.EgressRate - s.Admission.GetTotal(ledger.KindCDN).Rate
	copies := &topology.CDNCopies{FreeRate: int64(max(s.Admission.GetFree(ledger.PriorityLastResort), shareRate, 0))}
	for _, current := range s.listSessions() {
		if pulls := current.cdn; pulls != nil {
			s.pulledAt = now
			if pulls.copyRate.Load() > 0 && (pulls.refusedAt == 0 || now-pulls.refusedAt > refusalTimeout) {
				copies.Streams = append(copies.Streams, topology.HashCDNStream(current.feed.stream))
				copies.LargestRate = max(copies.LargestRate, pulls.copyRate.Load())
			}
		}
	}
	slices.Sort(copies.Streams)
	copies.HasSource = s.pulledAt != 0 && now-s.pulledAt < sourceTimeout
	return copies
}

// holdForCDNFailover keeps the failover reserve open to the largest copy that the CDN pulls elsewhere. The viewers of a
// source that fails arrive here when its pulls do, and could otherwise take all of it. own is describeCopies.
func (s *Server) holdForCDNFailover(own *topology.CDNCopies) {
	if own == nil {
		return
	}
	if all := s.Overflow.GetCopyHint(s.Now()); all != nil && all.LargestRate > 0 {
		missingRate := float64(all.LargestRate - own.LargestRate)
		s.Admission.HoldForCDN(s.Now(), missingRate-cdnLinkShare*s.Self.EgressRate)
	} else if own.LargestRate > 0 {
		s.Admission.HoldForCDN(s.Now(), 0)
	}
}

// reserveForCDN adjusts the session's reservation, and reports whether it covers a copy of each pulled or added rendition.
// The first copies carry an audience, so they may take the whole reserve, but nothing that an admitted viewer needs.
func (s *Server) reserveForCDN(current *session, addedIndexes ...int) (isCovered bool) {
	cost := ledger.Cost{Kind: ledger.KindCDN}
	if broadcast := current.feed.getBroadcast(); broadcast != nil {
		for index, rendition := range broadcast.Renditions {
			if current.feed.stores[index].Load() != nil || slices.Contains(addedIndexes, index) {
				cost.Rate += budget.ComputeHLSViewerCost(rendition.Bitrate, budget.HLSSegments)
				cost.WriteRate += current.claim.getRequestRate()
			}
		}
	}
	current.cdn.copyRate.Store(int64(cost.Rate))
	copies, now := cost, s.Now()
	copyCount := min(max(cdnMargin*current.cdn.rate/cmp.Or(cost.Rate, 1), 1), maxCopyCount)
	copies.Rate *= copyCount
	copies.WriteRate *= copyCount
	isCovered = s.Admission.TryChange(now, current.entry, copies, ledger.PriorityDisplaced) ||
		current.entry.Rate >= cost.Rate || s.Admission.TryChange(now, current.entry, cost, ledger.PriorityLastResort)
	othersRate := s.Admission.GetTotal(ledger.KindCDN).Rate - current.entry.Rate
	if !isCovered && othersRate+cost.Rate <= cdnLinkShare*s.Self.EgressRate {
		s.Admission.Change(now, current.entry, cost)
		isCovered = true
	}
	s.placeSession(current, placement{})
	return isCovered
}
