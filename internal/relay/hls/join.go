package hls

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// join is one request for a multivariant playlist.
type join struct {
	wire.WatchRequest
	exchange *delivery.Exchange
	query    url.Values
	claim    claim
	// A player that keeps no ticket has its position in the queue, from arrivedAt on, kept under identity.
	keepsTicket bool
	identity    uint64
	arrivedAt   instant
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
		request := &edge.Join{Request: &j.WatchRequest, Price: j.claim.price}
		s.Admit(x, request, func(outcome edge.Outcome) { s.answerJoin(j, outcome) })
	}
	return true
}

func (s *Server) parseJoin(x *delivery.Exchange, stream, rawQuery string) (j *join, err error) {
	j = &join{exchange: x}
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
	j.Parts = false
	j.claim = claim{hasParts: latency == "low", issuedAt: s.Now()}
	j.claim.canFailOver, j.claim.quirk = identifyPlayer(&x.Request)
	j.keepsTicket = j.Ticket != "" || j.query.Get("steering") == "1"
	return j, nil
}

// restorePosition gives a returning player that keeps no ticket one for the time that it has waited.
func (s *Server) restorePosition(j *join) {
	if j.keepsTicket {
		return
	}
	now := s.getInstant()
	j.identity = computeIdentity(j.exchange, j.Stream)
	if j.arrivedAt = s.retries.take(j.identity, now); j.arrivedAt < now {
		ticket := auth.NewQueueTicket(s.Now(), now-j.arrivedAt, 0)
		ticket.Session = s.drawID() // each admits one viewer
		j.Ticket = s.Keys.SignTicket(ticket, j.Stream)
	}
}

func (s *Server) answerJoin(j *join, outcome edge.Outcome) {
	switch refusal := outcome.Refusal; {
	case outcome.Acceptance != nil:
		s.acceptJoin(j, outcome.Acceptance)
	case refusal == nil:
		s.redirectJoin(j, outcome.RedirectURL)
	case refusal.Code == wire.CodeQueued && s.hasCDNCapacity():
		edge.AwaitStatus(s.Table, j.exchange, j.Stream, true, func(status wire.Status) { s.overflowJoin(j, status) })
	default:
		if refusal.Code == wire.CodeQueued && !j.keepsTicket {
			s.retries.add(j.identity, retry{arrivedAt: j.arrivedAt, dueAt: s.getInstant() + refusal.GetRetryAfter()})
		}
		j.respond(newRefusalResponse(refusal))
	}
}

func (s *Server) acceptJoin(j *join, acceptance *edge.Acceptance) {
	j.claim.id = acceptance.SessionID >> claimIDShift
	j.claim.granted, j.claim.requested = acceptance.Rendition, max(acceptance.Requested, acceptance.Rendition)
	if !j.claim.canFailOver {
		j.claim.requested = j.claim.granted
	}
	j.claim.requestedHash = playlist.NewLadder(acceptance.Broadcast.Renditions)[j.claim.requested]
	ticket, now := j.claim.signTicket(s.Keys, j.Stream), s.getInstant()
	s.mutex.Lock()
	if previous := s.sessions[ticket]; previous != nil { // one resume ticket, twice in a millisecond
		s.removeSession(previous)
	}
	added := s.addSession(j.Stream, ticket, j.claim, acceptance.Entry, now)
	added.feed.startStore(j.claim.granted, now)
	s.adoptAcceptance(added, acceptance, now)
	s.mutex.Unlock()
	s.sendMultivariant(j, ticket, acceptance.Broadcast.Renditions)
}

func (s *Server) redirectJoin(j *join, baseURL string) {
	j.query.Set("hops", strconv.Itoa(j.Hops+1))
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
	j.respond(markAsLast(newRedirect(baseURL + FormatEntryPath(j.Stream) + "?" + j.query.Encode())))
}

// hasCDNCapacity reports whether there is a CDN, and capacity here for the playlists of one more of its viewers.
func (s *Server) hasCDNCapacity() bool {
	if s.getRelayIndex().cdnURL == "" {
		return false
	}
	var report topology.Report
	s.Admission.FillReport(&report)
	return report.ReserveFree > budget.ComputeHLSPlaylistCost(false)
}

// overflowJoin admits a viewer, whose token is valid, to the CDN.
func (s *Server) overflowJoin(j *join, status wire.Status) {
	// A CDN would have to wait for parts, and its viewers poll five times as often.
	j.claim.id, j.claim.isOverflow, j.claim.hasParts = s.drawID()>>claimIDShift, true, false
	broadcast := &status.Broadcast
	if j.claim.granted = broadcast.FindRendition(j.Rendition); j.claim.granted < 0 {
		j.claim.granted = len(broadcast.Renditions) - 1
	}
	switch j.claim.requested = j.claim.granted; {
	case status.State == wire.StatePending:
		j.respond(newUnavailableResponse("no upstream answered for stream %q", j.Stream))
	case !status.State.IsOnAir():
		message := fmt.Sprintf("nobody is broadcasting stream %q", j.Stream)
		j.respond(newRefusalResponse(&wire.Refusal{Code: wire.CodeUnknownStream, Message: message, RetryAfterMillis: 1000}))
	default:
		s.metrics.overflows.Inc()
		j.claim.requestedHash = playlist.NewLadder(broadcast.Renditions)[j.claim.requested]
		s.sendMultivariant(j, j.claim.signTicket(s.Keys, j.Stream), broadcast.Renditions)
	}
}

func (s *Server) sendMultivariant(j *join, ticket string, renditions []segment.Rendition) {
	holders := s.getRelayIndex().chooseHolders(&s.Self, j.claim, j.query.Get("via"))
	name := sessionName{ticket: ticket, holders: formatHolders(holders), segmentRelay: formatNodeHash(&s.Self)}
	steeringURL, pathways := holders[0].GetResumeURL(), make([]pathway, len(holders))
	for index, node := range holders {
		pathways[index] = pathway{id: formatNodeHash(node), baseURL: node.GetResumeURL()}
	}
	// A handshake costs as much as many seconds of serving, so the join's connection is used again: for everything if it is
	// multiplexed, and otherwise for steering, which can wait behind newcomers if the player needs a new connection.
	if holders[0].ID == s.Self.ID {
		steeringURL = s.Self.PublicURL
		if j.exchange.IsMultiplexed() && j.claim.canFailOver {
			pathways[0].baseURL = s.Self.PublicURL
		}
	}
	body := renderMultivariant(j.Stream, name, steeringURL, pathways, renditions[:j.claim.requested+1])
	answer := newResponse(PlaylistType, body)
	answer.IsCompressible = false // it is not shared, and gzip would cost a tenth of the handshake
	j.respond(answer)             // a session that is never used expires
}

// pathway is one holder of a session's playlists.
type pathway struct{ id, baseURL string }

// renderMultivariant lists each rendition on each pathway. Only the first is told name.segmentRelay.
func renderMultivariant(stream string, name sessionName, steeringBaseURL string, pathways []pathway, renditions []segment.Rendition) []byte {
	buffer := []byte("#EXTM3U\n#EXT-X-VERSION:7\n")
	isRedundant := len(pathways) > 1
	if isRedundant {
		buffer = fmt.Appendf(buffer, "#EXT-X-CONTENT-STEERING:SERVER-URI=\"%s%s\",PATHWAY-ID=\"%s\"\n", formatSessionURL(steeringBaseURL, stream, name), steeringName, pathways[0].id)
	}
	for _, p := range pathways {
		for index, rendition := range renditions {
			// Only the peak bitrate is declared.
			buffer = fmt.Appendf(buffer, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%[1]d", rendition.Bitrate)
			if isCodecList(rendition.Codecs) {
				buffer = fmt.Appendf(buffer, ",CODECS=\"%s\"", rendition.Codecs)
			}
			if rendition.Width > 0 && rendition.Height > 0 {
				buffer = fmt.Appendf(buffer, ",RESOLUTION=%dx%d", rendition.Width, rendition.Height)
			}
			if isRedundant {
				buffer = fmt.Appendf(buffer, ",STABLE-VARIANT-ID=\"%d\",PATHWAY-ID=\"%s\"", index, p.id)
			}
			buffer = fmt.Appendf(buffer, "\n%s\n", formatPlaylistURL(p.baseURL, stream, name, index))
		}
		name.segmentRelay = ""
	}
	return buffer
}

// isCodecList reports whether codecs, which the broadcaster chose, can go into a quoted attribute.
func isCodecList(codecs string) bool {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.,-"
	return codecs != "" && strings.Trim(codecs, alphabet) == ""
}
