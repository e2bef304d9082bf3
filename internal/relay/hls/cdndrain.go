package hls

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// No relay knows a CDN's idle sources. A draining one serves on, and does not seal, until the CDN answers its probe from
// another. If a probe is inconclusive it refuses the playlists instead, and still sees every first attempt. A pull of a
// segment that it has not listed then proves that another source has. Without that proof for every rendition that is
// pulled, it serves again.

// cdnHandoffTimeout covers the capture of a segment, the cached playlist and a player's reload interval.
const cdnHandoffTimeout = 3 * time.Second

// cdnDrain is the state of that handoff. session.mutex guards it.
type cdnDrain struct {
	lastListed     playlist.Name
	pulledAt       instant // of the latest request for media, or 0
	refusedSince   instant // 0 before the first refusal
	hasOtherSource bool
	probe          probeState
	renditions     [segment.MaxRenditions]renditionHandoff
	// Guarded by Server.mutex.
	hasStalled  bool          // the stream stalled during the latest attempt, so no source could list a new segment
	usableCount int           // of owned relays at the latest sweep
	entry       *ledger.Entry // prevents the seal; nil if nothing depends on this relay
}

// renditionHandoff has the times of a rendition's latest pulls of media, or 0.
type renditionHandoff struct {
	pulledAt instant
	provenAt instant // of one that another source has listed
}

// isProven reports whether the present refusals have shown another source for each rendition that was pulled after since.
func (d *cdnDrain) isProven(since instant) (isProven bool) {
	for _, r := range d.renditions {
		if r.provenAt != 0 && r.provenAt >= d.refusedSince {
			isProven = true
		} else if r.pulledAt != 0 && r.pulledAt > since {
			return false
		}
	}
	return isProven
}

// isNeeded reports whether the CDN may depend on this relay.
func (d *cdnDrain) isNeeded(now instant) bool {
	return !d.hasOtherSource && d.pulledAt != 0 && now-d.pulledAt < sessionTimeout
}

func (s *session) isOnlySource(now instant) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cdn.drain.isNeeded(now)
}

func (s *session) recordListed(last *playlist.Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isLaterName(last.Name, s.cdn.drain.lastListed) { // renditions arrive independently
		s.cdn.drain.lastListed = last.Name
	}
}

// answerProbe keeps this relay from sealing, since the relay that sent the probe now leaves the CDN's pulls to it.
func (s *Server) answerProbe(current *session, now instant) *response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !current.isRemoved.Load() {
		s.setSealPrevented(current, true)
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.cdn.drain.pulledAt = now
	return probeResponse
}

func isLaterName(name, other playlist.Name) bool {
	return cmp.Or(cmp.Compare(name.Sequence, other.Sequence), cmp.Compare(name.Offset, other.Offset)) > 0
}

// isHandingOffCDN records the pull e, and reports whether a drain refuses it.
func (s *Server) isHandingOffCDN(e *exchange, now instant) bool {
	e.session.mutex.Lock()
	defer e.session.mutex.Unlock()
	d, isMedia := &e.session.cdn.drain, e.kind == resourceMedia
	if isMedia {
		d.pulledAt, d.renditions[e.variantIndex].pulledAt = now, now
	}
	if !s.isDraining.Load() {
		d.refusedSince, d.hasOtherSource = 0, false
		if d.probe == probeInconclusive {
			d.probe = probeDue
		}
		return false
	}
	if e.kind == resourceProbe {
		return true
	}
	if s.FetchStatus != nil && d.probe != probeInconclusive || d.lastListed.Sequence == 0 {
		return d.hasOtherSource
	}
	d.refusedSince = cmp.Or(d.refusedSince, now)
	// Any viewer can request a later name, so one counts only while the refusals can have caused it.
	if isMedia && now-d.refusedSince < 2*cdnHandoffTimeout && isLaterName(e.name, d.lastListed) {
		d.renditions[e.variantIndex].provenAt = now
		d.hasOtherSource = d.hasOtherSource || d.isProven(d.refusedSince-cdnHandoffTimeout)
	}
	return d.hasOtherSource || !isMedia && now-d.refusedSince < cdnHandoffTimeout
}

// maintainCDNDrain tries the handoff again when a relay has become usable, after a stall that overlapped it, or when
// the renditions without a proof are no longer pulled. It and setSealPrevented need Server.mutex.
func (s *Server) maintainCDNDrain(current *session, now instant) {
	d, usableCount := &current.cdn.drain, len(s.getRelayIndex().owned.nodes)
	current.mutex.Lock()
	stalledAt := current.feed.stalledAt
	if d.refusedSince != 0 && stalledAt >= d.refusedSince && stalledAt-d.refusedSince <= cdnHandoffTimeout+stallTimeout {
		d.hasStalled = true
	}
	isUnblocked := d.refusedSince != 0 && !d.hasOtherSource && d.isProven(now-2*cdnHandoffTimeout)
	// The delay after a stall gives another source the segments of its first playlist.
	if usableCount > d.usableCount || isUnblocked || d.hasStalled && now-stalledAt >= cdnHandoffTimeout {
		d.refusedSince, d.hasStalled = 0, false
	}
	d.usableCount = usableCount
	isNeeded := d.isNeeded(now)
	// The other source may fail while the drain lasts, and the CDN may be reachable again by then.
	if d.hasOtherSource && d.probe == probeInconclusive {
		d.probe = probeDue
	}
	if (isNeeded || d.hasOtherSource) && d.probe == probeDue && s.isDraining.Load() && s.FetchStatus != nil {
		s.startProbe(current)
	}
	current.mutex.Unlock()
	s.setSealPrevented(current, isNeeded)
}

func (s *Server) setSealPrevented(current *session, isPrevented bool) {
	if d := &current.cdn.drain; isPrevented && d.entry == nil {
		d.entry = s.Admission.Open(s.Now(), current.feed.stream, ledger.Cost{Kind: ledger.KindPlaylist})
	} else if !isPrevented && d.entry != nil {
		s.Admission.Release(d.entry)
		d.entry = nil
	}
}

// sealHold prevents the seal between two sessions of the CDN for one stream. The CDN may not retry for several seconds.
type sealHold struct {
	stream    string
	entry     *ledger.Entry
	startedAt instant
}

// startSealHold takes over the entry of a CDN's session that is being removed. It and the methods below need Server.mutex.
func (s *Server) startSealHold(current *session) {
	if s.isClosed.Load() {
		s.setSealPrevented(current, false)
	} else if d := &current.cdn.drain; d.entry != nil {
		s.sealHolds = append(s.sealHolds, sealHold{current.feed.stream, d.entry, s.getInstant()})
		d.entry = nil
	}
}

// adoptSealHold passes the hold of its stream to a CDN's session that no request has used yet.
func (s *Server) adoptSealHold(added *session) {
	if index := slices.IndexFunc(s.sealHolds, func(hold sealHold) bool { return hold.stream == added.feed.stream }); index >= 0 {
		added.cdn.drain.entry, added.cdn.drain.pulledAt = s.sealHolds[index].entry, s.sealHolds[index].startedAt
		s.sealHolds = slices.Delete(s.sealHolds, index, index+1)
	}
}

func (s *Server) expireSealHolds(now instant) {
	for len(s.sealHolds) > 0 && now-s.sealHolds[0].startedAt > sessionTimeout {
		s.Admission.Release(s.sealHolds[0].entry)
		s.sealHolds = s.sealHolds[1:]
	}
}
