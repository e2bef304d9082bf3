package hls

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// A session may download budgetFactor times its reservation, after a burst
	// of budgetBurst that lets a player fill its buffer and probe the renditions.
	budgetFactor = 1.25
	budgetBurst  = 15 * time.Second
)

var errUnfed = errors.New("this relay does not receive the stream at present")

// placement says where a session's segments are served. It is immutable.
type placement struct {
	playlist.Destination
	// node is another relay, to which requests for segments are redirected. It is nil for this relay.
	node *topology.Node
	// isReserved: this relay has reserved the variants up to Ceiling. Without it, the next request for a segment reserves.
	isReserved bool
}

func (p *placement) isHere() bool { return p.BaseURL == "" }

// session is what one relay holds of one viewer: its playlists, its reservation, or both. It outlives its ticket for as long as it is used.
type session struct {
	server    *Server
	claim     claim
	ticket    string
	feed      *feed
	cdn       *cdnPulls // nil for a viewer
	startedAt time.Time
	// departedNumber is departedTable.findListedNumber at startedAt.
	departedNumber uint64

	placement atomic.Pointer[placement] // replaced under Server.mutex
	isRemoved atomic.Bool
	hasListed atomic.Bool // it has been sent a playlist
	// listedVariant is that of the latest request for a playlist.
	listedVariant atomic.Int32

	// Instants, or 0 for never.
	activeAt       atomic.Int64
	listedAt       atomic.Int64 // a playlist was requested
	fetchedAt      atomic.Int64 // media was served from the reservation
	steeredAt      atomic.Int64
	cancelledAt    atomic.Int64 // the player cancelled a waiting request, and has sent none since
	forwardedSince atomic.Int64 // its segments were placed at another relay, or last sent back to its holder
	leavesBy       atomic.Int64 // its playlists get goneResponse from the next keyframe on, or at the latest then
	goneAt         atomic.Int64 // since when its playlists get goneResponse

	budgetRate   atomic.Int64 // wire bytes per second
	budgetBucket tokenBucket

	mutex              sync.Mutex
	route              playlist.Route
	awaitedSince       instant       // of its first request for a playlist
	firstNumber        uint64        // of its playlists
	firstPartedNumber  uint64        // see playlist.Media
	redirected         playlist.Name // the latest media that was redirected to another relay
	redirectedHopCount int           // of the request for that media
	isTargetUntried    bool          // no other media has been redirected to that relay
	holders            string        // sessionName.holders
	voucher            string        // sessionName.voucher

	// Guarded by Server.mutex.
	entry         *ledger.Entry // of a viewer while placement.isReserved, and otherwise of its playlists alone
	reservedAt    instant
	unusedWeight  float64 // see unusedShare; 0 unless it holds an unused reservation
	identity      uint64  // of its join; see computeIdentity
	isUnlisted    bool    // Server.unlistedWeights includes it
	revocableRate float64 // see Server.isRevocable
	pricedEpoch   uint32
	revokedCount  int  // of the revocations that shareVouchers has applied to it
	isDisplaced   bool // a new broadcast's bitrate did not fit here
	isLowered     bool // by a large loss; it has no effect once the session has its requested variant
	// ignoredAt is the goneAt of a handoff that its player has not followed, or 0.
	ignoredAt instant
}

// keepsTarget reports whether a request for name, after hopCount redirects, goes where the session is placed. Each
// segment thus follows the previous one to the session's reservation, instead of searching again and leaving another.
// A request that comes again does not: its target has failed, or has named this relay in turn. Nor does one that is
// redirected to a relay which has so far been the first to get the session's requests, or one that has been redirected
// twice: a longer chain of full relays takes as long as the segment lasts, so its player would never catch up.
func (s *session) keepsTarget(name playlist.Name, hopCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isLaterPart := name.Kind == playlist.KindPart && name.PartIndex > s.redirected.PartIndex
	isRepeated := name.Sequence == s.redirected.Sequence && !isLaterPart
	return !isRepeated && (hopCount == 0 || hopCount == 1 && s.redirectedHopCount == 1)
}

// matches reports whether r belongs to s, which saves a connection the lookup.
func (s *session) matches(r *request) bool {
	return s != nil && !s.isRemoved.Load() && !r.isCDN && r.ticket == s.ticket && r.stream == s.feed.stream
}

// acquireSession returns the session of r, which it creates for a valid ticket. A new session reserves nothing.
func (s *Server) acquireSession(r *request, now instant) (*session, error) {
	if r.isCDN {
		return s.acquireCDNSession(r, now)
	}
	s.mutex.RLock()
	current := s.sessions[r.ticket]
	s.mutex.RUnlock()
	if current != nil && current.feed.stream == r.stream {
		return current, nil
	}
	c, err := verifyClaim(s.Keys, r, s.Now())
	if err != nil {
		return nil, err
	}
	if s.Upstream.MustQueue(r.stream, false) {
		return nil, errUnfed
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return nil, errors.New("this relay has stopped")
	}
	if current = s.sessions[r.ticket]; current == nil {
		current = s.addSession(r.stream, r.ticket, c, nil, now)
		s.placeNewSession(current, r)
	}
	return current, nil
}

// discardSession removes current, unless it has been removed.
func (s *Server) discardSession(current *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !current.isRemoved.Load() {
		s.removeSession(current)
	}
}

// addSession takes over entry, or opens one if that is nil. It and the functions below need Server.mutex.
func (s *Server) addSession(stream, ticket string, c claim, entry *ledger.Entry, now instant) *session {
	if entry == nil {
		entry = s.Admission.Open(s.Now(), stream, ledger.Cost{Kind: ledger.KindPlaylist})
	}
	added := &session{
		server: s, claim: c, ticket: strings.Clone(ticket), feed: s.acquireSessionFeed(stream, c, now), entry: entry,
		startedAt: s.Now(), departedNumber: s.departed.findListedNumber(ticket),
	}
	s.Admission.SetSession(entry, added)
	added.activeAt.Store(int64(now))
	ceiling := added.limitToDemand(s.getOwedCeiling(c))
	s.placeSession(added, placement{Destination: playlist.Destination{Ceiling: ceiling}})
	s.sessions[added.ticket] = added
	s.ordered = append(s.ordered, added)
	if c.hasParts {
		added.feed.partSessionCount++
		added.feed.updateRequests()
	}
	return added
}

func (s *Server) removeSession(current *session) {
	if current.cdn == nil {
		s.Sessions.Add(s.describeClosing(current))
		s.recordDeparture(current)
	} else {
		s.startSealHold(current)
	}
	current.isRemoved.Store(true)
	s.releaseReservation(current)
	s.Admission.Release(current.entry)
	if current.claim.hasParts {
		current.feed.partSessionCount--
	}
	s.releaseFeed(current.feed)
	delete(s.sessions, current.ticket)
}

// describeClosing infers the reason, since an HLS player leaves without notice.
func (s *Server) describeClosing(current *session) diagnosis.Closing {
	closing := diagnosis.Closing{
		Kind: diagnosis.KindHLS, Stream: current.feed.stream, ID: diagnosis.SessionID(current.claim.id), StartedAt: current.startedAt, Reason: "idle",
	}
	switch {
	case s.isClosed.Load():
		closing.Reason, closing.IsAbnormal = "shutdown", true
	case current.isDisplaced:
		closing.Reason, closing.IsAbnormal = "displaced", true
	case current.goneAt.Load() != 0 || current.placement.Load().node != nil:
		closing.Reason = "moved"
	case current.listedAt.Load() == 0 && current.fetchedAt.Load() == 0:
		closing.Reason = "unused"
	case current.feed.current.Load().isEnded:
		closing.Reason = "ended"
	}
	return closing
}

// acquireFeed returns the feed of stream. It replaces one that has ended, since such a playlist never changes, one
// of an earlier show, one whose numbers differ from other relays', and one that lacks the latest segments.
func (s *Server) acquireFeed(stream string, now instant) *feed {
	f := s.feedsByStream[stream]
	if f == nil || f.current.Load().isEnded || f.current.Load().successor != nil || f.current.Load().hasDiverged || f.isIdle.Load() {
		f = s.openFeed(strings.Clone(stream), now)
		s.feedsByStream[f.stream] = f
	}
	f.sessionCount++
	return f
}

func (s *Server) openFeed(stream string, now instant) *feed {
	f := newFeed(s.Table, s.clock, stream, now)
	s.feeds = append(s.feeds, f)
	return f
}

func (s *Server) releaseFeed(f *feed) {
	if f.sessionCount--; f.sessionCount > 0 {
		return
	}
	f.close()
	s.feeds = slices.DeleteFunc(s.feeds, func(other *feed) bool { return other == f })
	if s.feedsByStream[f.stream] == f {
		delete(s.feedsByStream, f.stream)
	} else if s.endedFeedsByStream[f.stream] == f {
		delete(s.endedFeedsByStream, f.stream)
	}
}
