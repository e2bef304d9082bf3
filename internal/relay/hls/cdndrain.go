package hls

import (
	"cmp"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

// No relay knows a CDN's idle sources. A draining one serves on, and does not seal, until the CDN answers its probe from
// another. If a probe is inconclusive it refuses the playlists instead, and still sees every first attempt. A pull of a
// segment that it has not listed then proves that another source has. Without that proof it serves again.

// cdnHandoffTimeout covers the capture of a segment, the cached playlist and a player's reload interval.
const cdnHandoffTimeout = 3 * time.Second

// cdnDrain is the state of that handoff. session.mutex guards it.
type cdnDrain struct {
	lastListed     playlist.Name
	pulledAt       instant // of the latest request for media, or 0
	refusedSince   instant // 0 before the first refusal
	hasOtherSource bool
	probe          probeState
	// Guarded by Server.mutex.
	hasStalled  bool          // the stream stalled during the latest attempt, so no source could list a new segment
	usableCount int           // of owned relays at the latest sweep
	entry       *ledger.Entry // prevents the seal; nil if nothing depends on this relay
}

func (s *session) recordListed(last *playlist.Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cdn.drain.lastListed = last.Name
}

// isHandingOffCDN records the pull e, and reports whether a drain refuses it.
func (s *Server) isHandingOffCDN(e *exchange, now instant) bool {
	e.session.mutex.Lock()
	defer e.session.mutex.Unlock()
	d, isMedia := &e.session.cdn.drain, e.kind == resourceMedia
	if isMedia {
		d.pulledAt = now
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
	isLater := isMedia && cmp.Or(cmp.Compare(e.name.Sequence, d.lastListed.Sequence), cmp.Compare(e.name.Offset, d.lastListed.Offset)) > 0
	d.hasOtherSource = d.hasOtherSource || isLater || d.lastListed.Sequence == 0
	if s.FetchStatus != nil && d.probe != probeInconclusive {
		return d.hasOtherSource
	}
	d.refusedSince = cmp.Or(d.refusedSince, now)
	return d.hasOtherSource || !isMedia && now-d.refusedSince < cdnHandoffTimeout
}

// maintainCDNDrain tries the handoff again when a relay has become usable, or after a stall that overlapped it.
// It and setSealPrevented need Server.mutex.
func (s *Server) maintainCDNDrain(current *session, now instant) {
	d, usableCount := &current.cdn.drain, len(s.getRelayIndex().owned.nodes)
	current.mutex.Lock()
	stalledAt := current.feed.stalledAt
	if d.refusedSince != 0 && stalledAt >= d.refusedSince && stalledAt-d.refusedSince <= cdnHandoffTimeout+stallTimeout {
		d.hasStalled = true
	}
	// The delay after a stall gives another source the segments of its first playlist.
	if usableCount > d.usableCount || d.hasStalled && now-stalledAt >= cdnHandoffTimeout {
		d.refusedSince, d.hasStalled = 0, false
	}
	d.usableCount = usableCount
	isNeeded := !d.hasOtherSource && d.pulledAt != 0 && now-d.pulledAt < sessionTimeout
	if isNeeded && d.probe == probeDue && s.isDraining.Load() && s.FetchStatus != nil {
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
