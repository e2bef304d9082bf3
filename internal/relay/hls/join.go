package hls

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// entryParameter names the relay at which a player that keeps no ticket retries, and which therefore keeps its position.
const entryParameter = "entry"

// redirectParameter has the ID of that relay's latest redirect of the join.
const redirectParameter = "redirect"

// join is one request for a multivariant playlist.
type join struct {
	wire.WatchRequest
	exchange *delivery.Exchange
	query    url.Values
	claim    claim
	decided  edge.Join
	// A player that keeps no ticket has its position in the queue kept under identity.
	keepsTicket bool
	identity    uint64
	path        delivery.Path
}

func (j *join) respond(answer *response) { j.exchange.Respond(answer, delivery.ClassControl) }

// ServeJoin answers x if it is a GET of a multivariant playlist, and reports whether it is. It admits a viewer, and
// the playlist's URLs carry its session. It needs the lock of x's worker, and does not block.
func (s *Server) ServeJoin(x *delivery.Exchange) bool {
	path, rawQuery, _ := strings.Cut(x.Target, "?")
	stream, hasPrefix := strings.CutPrefix(path, streamPrefix)
	stream, name, _ := strings.Cut(stream, "/")
	if x.Method != http.MethodGet || !hasPrefix || name != entryName {
		return false
	}
	j, err := s.parseJoin(x, stream, rawQuery)
	switch {
	case err != nil:
		j.respond(newRefusalResponse(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()}))
	case s.Self.Tier == topology.TierCloud && len(s.getRelayIndex().owned.nodes) == 0:
		j.respond(newUnavailableResponse("no owned relay is usable"))
	default:
		s.restorePosition(j)
		j.decided = edge.Join{Request: &j.WatchRequest, Price: j.claim.price, StaysAtCDN: !j.claim.canFailOver}
		j.decided.Path = j.path
		s.mutex.RLock()
		j.decided.IsRevocable = s.isRevocable(j.identity)
		s.mutex.RUnlock()
		s.Admit(x, &j.decided, func(outcome edge.Outcome) { s.answerJoin(j, outcome) })
	}
	return true
}

func (s *Server) parseJoin(x *delivery.Exchange, stream, rawQuery string) (j *join, err error) {
	j = &join{exchange: x, identity: computeIdentity(x, stream)}
	if j.WatchRequest, err = wire.ParseWatchRequest(stream, rawQuery); err != nil {
		return j, err
	}
	j.query, _ = url.ParseQuery(rawQuery) // ParseWatchRequest has checked it
	latency := j.query.Get("latency")
	if latency != "" && latency != "low" {
		return j, fmt.Errorf("latency is %.20q, expected low or no value", latency)
	}
	if token, isBearer := strings.CutPrefix(x.GetField("Authorization"), "Bearer "); isBearer {
		j.Token = token
	}
	j.Parts, j.CDN = false, wire.CDNAccepted
	j.claim = claim{hasParts: latency == "low", acceptsGzip: x.AcceptsGzip(), issuedAt: s.Now()}
	j.path = x.MeasurePath()
	clusterTime, _ := s.Keys.TicketClock.Read(j.claim.issuedAt)
	j.claim.clusterTime = clusterTime.Truncate(time.Millisecond)
	j.claim.canFailOver, j.claim.quirk = identifyPlayer(&x.Request)
	if player := j.query.Get("player"); player == "basic" {
		j.claim.canFailOver = false
	} else if player != "" {
		return j, fmt.Errorf("player is %.20q, expected basic or no value", player)
	}
	j.claim.acceptsLower = j.AcceptLower && j.claim.canFailOver // no other player could be restored
	j.claim.isDistant = j.isPathLong()
	// The browser player takes only its first segment in parts there. Others would fall behind.
	j.claim.hasParts = j.claim.hasParts && (!j.claim.isDistant || s.mayInline(j))
	// A native viewer's ticket is for one connection, which a resume replaces. Each HLS join would add a session.
	ticket, _ := s.Keys.VerifyTicket(j.Ticket, stream, s.Now()) // admission refuses an invalid one
	if ticket.Kind == auth.TicketResume || ticket.Kind == auth.TicketDisplaced {
		j.Ticket = ""
		j.query.Del("ticket")
	}
	j.keepsTicket = j.Ticket != "" && !j.query.Has(entryParameter) || j.query.Get("steering") == "1"
	return j, nil
}

// restorePosition gives a returning player that keeps no ticket one for the time that it has waited.
func (s *Server) restorePosition(j *join) {
	if j.keepsTicket {
		return
	}
	now := s.getInstant()
	if isRetry := s.restartRedirects(j); !isRetry && j.Ticket != "" {
		return
	}
	if !j.query.Has(entryParameter) {
		j.query.Set(entryParameter, formatNodeHash(&s.Self))
	}
	if position, isDue := s.retries.take(j.identity, now); isDue {
		ticket := auth.NewQueueTicket(s.Now(), now-position.arrivedAt, 0)
		ticket.Session = position.ticketID
		j.Ticket = s.Keys.SignTicket(ticket, j.Stream)
		j.query.Set(entryParameter, formatNodeHash(&s.Self)) // a player may retry at the URL of a redirect
	}
}

// restartRedirects reports whether j repeats the URL at which its redirects ended, as ffmpeg does. It then removes
// what those have added, which would keep the player at this relay.
func (s *Server) restartRedirects(j *join) (isRetry bool) {
	id, _ := strconv.ParseUint(j.query.Get(redirectParameter), 10, 64) // no redirect has ID 0
	if self := formatNodeHash(&s.Self); j.query.Get(entryParameter) == self {
		isRetry = !s.retries.takeRedirect(id)
	} else if j.query.Has(entryParameter) && s.retries.recordTarget(j.identity, j.exchange.Target, s.getInstant()) {
		isRetry = true // its entry relay was not usable, so this one has refused it
		j.query.Set(entryParameter, self)
	}
	if !isRetry {
		return false
	}
	j.Hops, j.Pinned = 0, false
	j.query.Del("pin")
	if _, err := s.Keys.VerifyTicket(j.Ticket, j.Stream, s.Now()); err != nil {
		j.Ticket = ""
		j.query.Del("ticket")
	}
	return true
}

// queueWithoutTicket keeps the position in refusal's ticket or else in j's, or redirects the player to the relay that must keep it.
func (s *Server) queueWithoutTicket(j *join, refusal *wire.Refusal) {
	if entries := s.getRelayIndex().findUsable(j.query.Get(entryParameter), &s.Self); len(entries) > 0 && !j.Pinned {
		j.query.Set("pin", "1")
		s.redirectJoin(j, entries[0].PublicURL)
		return
	}
	if ticket, err := s.Keys.VerifyTicket(cmp.Or(refusal.Ticket, j.Ticket), j.Stream, s.Now()); err == nil {
		now := s.getInstant()
		waited, _ := ticket.GetQueueTimes(s.Now())
		s.retries.add(j.identity, retry{arrivedAt: now - waited, dueAt: now + refusal.GetRetryAfter(), ticketID: ticket.Session})
	}
	j.respond(newRefusalResponse(refusal))
}

func (s *Server) answerJoin(j *join, outcome edge.Outcome) {
	switch refusal := outcome.Refusal; {
	case outcome.Acceptance != nil:
		s.acceptJoin(j, outcome.Acceptance)
	case refusal == nil:
		s.redirectJoin(j, outcome.RedirectURL)
	case refusal.CDN != "":
		s.sendOverflow(j, refusal.CDN)
	case !j.keepsTicket && (refusal.Code == wire.CodeQueued || refusal.Code == wire.CodeUnavailable && j.Ticket != ""):
		s.queueWithoutTicket(j, refusal)
	default:
		j.respond(newRefusalResponse(refusal))
	}
}

func (s *Server) acceptJoin(j *join, acceptance *edge.Acceptance) {
	j.claim.id, j.claim.epoch = acceptance.SessionID>>claimIDShift, uint16(acceptance.Broadcast.Epoch)
	j.claim.granted, j.claim.requested = acceptance.Rendition, max(acceptance.Requested, acceptance.Rendition)
	// A stock player reads its variants once, so they include the renditions that the broadcaster omits for now.
	whole := acceptance.Broadcast.IncludeOmitted()
	if acceptance.Broadcast.FindRendition(j.Rendition) < 0 {
		j.claim.requested = edge.ResolveRendition(whole, j.Rendition)
	}
	if !j.claim.canFailOver {
		j.claim.requested = j.claim.granted
	}
	j.claim.requestedHash = playlist.NewLadder(whole.Renditions)[j.claim.requested]
	s.mutex.RLock()
	isReserved := !s.flood.isAtLimit(j.identity)
	s.mutex.RUnlock()
	if isReserved {
		s.scheduleStart(&j.claim, acceptance.Entry)
	}
	ticket, now := j.claim.signTicket(s.Keys, j.Stream), s.getInstant()
	s.mutex.Lock()
	if previous := s.sessions[ticket]; previous != nil { // the same ID, drawn twice in a millisecond
		s.removeSession(previous)
	}
	added := s.addSession(j.Stream, ticket, j.claim, acceptance.Entry, now)
	startVariant := j.chooseStartVariant(whole.Renditions)
	added.feed.startStore(min(j.claim.granted, startVariant), s.chooseNewcomerCursor(), now)
	s.adoptAcceptance(added, acceptance, j.identity, now)
	s.mutex.Unlock()
	m, ownName := s.buildMultivariant(j, ticket, whole.Renditions)
	if isReserved && ownName.ticket != "" && s.mayInline(j) {
		s.sendInline(j, added, m, ownName, startVariant)
	} else {
		j.respond(m.buildResponse()) // a session that is never used expires
	}
}

// chooseNewcomerCursor returns the live edge while the relay's upstream links recover. The newcomer then waits for its
// first three segments, and adds no more to those links than a native viewer.
func (s *Server) chooseNewcomerCursor() segment.Sequence {
	if isSteady := s.Upstream.AcceptsResume(true); isSteady {
		return live.OldestCursor
	}
	return 0
}

func (s *Server) redirectJoin(j *join, baseURL string) {
	j.query.Set("hops", strconv.Itoa(j.Hops+1))
	if j.query.Get(entryParameter) == formatNodeHash(&s.Self) {
		j.query.Set(redirectParameter, strconv.FormatUint(s.retries.addRedirect(s.getInstant()), 10))
	}
	// Clients drop the Authorization header when the host changes.
	for name, value := range map[string]string{"token": j.Token, "ticket": j.Ticket} {
		if value != "" {
			j.query.Set(name, value)
		}
	}
	if s.Self.Tier == topology.TierEdge {
		j.query.Set("via", formatNodeHash(&s.Self))
	}
	// The player comes back, if at all, on the resume port.
	j.respond(markAsLast(delivery.NewRedirect(baseURL + FormatEntryPath(j.Stream) + "?" + j.query.Encode())))
}

// sendOverflow lists the CDN's playlists. A player that can be steered also gets a session to return to, which no
// relay holds until then.
func (s *Server) sendOverflow(j *join, directoryURL string) {
	renditions, requested := j.decided.GetOverflowTerms()
	m := multivariant{renditions: renditions[:requested+1]}
	quirk := j.claim.quirk
	if quirk == playlist.QuirkKeepsTimeline {
		quirk = playlist.QuirkKeepsSharedTimeline
	}
	m.pathways = []pathway{newCDNPathway(directoryURL, m.renditions, quirk)}
	if c := j.claim; c.canFailOver {
		c.id, c.isOverflow, c.hasParts = s.drawID()>>claimIDShift, true, false
		c.granted, c.requested, c.requestedHash = requested, requested, playlist.NewLadder(renditions)[requested]
		c.epoch = uint16(s.Table.PeekStatus(j.Stream).Broadcast.Epoch)
		holder := s.getRelayIndex().chooseHolders(&s.Self, c, j.query.Get("via"))[0]
		name := sessionName{ticket: c.signTicket(s.Keys, j.Stream), holders: formatNodeHash(holder)}.vouchAt(holder, s.Keys, j.Stream)
		m.pathways = append(m.pathways, newSessionPathway(relayPathwayID, holder.GetResumeURL(), j.Stream, name))
		m.steeringURL = directoryURL + formatCohortName(int(c.id%cohortCount))
	}
	s.metrics.overflows.Inc()
	j.respond(m.buildResponse())
}

// buildMultivariant also returns the session's name in the first pathway, or zero unless that is this relay's.
func (s *Server) buildMultivariant(
	j *join, ticket string, renditions []segment.Rendition,
) (*multivariant, sessionName) {
	holders := s.getRelayIndex().chooseHolders(&s.Self, j.claim, j.query.Get("via"))
	name := sessionName{ticket: ticket, holders: formatHolders(holders), segmentRelay: formatNodeHash(&s.Self)}
	m := &multivariant{renditions: renditions[:j.claim.requested+1], startBitrate: j.getStartBitrate(renditions)}
	m.setHolders(s.Keys, j.Stream, name, holders)
	if holders[0].ID != s.Self.ID {
		return m, sessionName{}
	}
	// A handshake costs as much as many seconds of serving, so the join's connection is used again: for everything if it is
	// multiplexed, and otherwise for steering, which can wait behind newcomers if the player needs a new connection.
	name = name.vouchAt(&s.Self, s.Keys, j.Stream)
	m.steeringURL = formatSessionURL(s.Self.PublicURL, j.Stream, name) + steeringName
	if j.exchange.IsMultiplexed() && j.claim.canFailOver {
		m.pathways[0] = newSessionPathway(m.pathways[0].id, s.Self.PublicURL, j.Stream, name)
	}
	return m, name
}
