package hls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// join is one request for a multivariant playlist.
type join struct {
	wire.WatchRequest
	query         url.Values
	claim         claim
	isMultiplexed bool // its connection takes any number of concurrent requests
}

// handleJoin admits a viewer, and answers with a multivariant playlist whose URLs carry its session.
func (s *Server) handleJoin(w http.ResponseWriter, r *http.Request) {
	request, err := wire.ParseWatchRequest(r.PathValue("stream"), r.URL.RawQuery)
	query := r.URL.Query()
	if latency := query.Get("latency"); err == nil && latency != "" && latency != "low" {
		err = fmt.Errorf("latency is %.20q, expected low or no value", latency)
	}
	if err != nil {
		writeRefusal(w, &wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
		return
	}
	request.Token, request.Parts = auth.GetRequestToken(r), false
	j := &join{
		WatchRequest: request, query: query, isMultiplexed: r.ProtoMajor > 1,
		claim: claim{hasParts: query.Get("latency") == "low", issuedAt: time.Now()},
	}
	j.claim.canFailOver, j.claim.quirk = identifyPlayer(r.Header)
	if s.Self.Tier == topology.TierCloud && len(s.getRelayIndex().owned.nodes) == 0 {
		writeRefusal(w, &wire.Refusal{Code: wire.CodeUnavailable, Message: "no owned relay is usable", RetryAfterMillis: 1000})
		return
	}

	now, identity := getInstant(), computeIdentity(r, j.Stream)
	arrivedAt, keepsTicket := now, j.Ticket != "" || query.Get("steering") == "1"
	if !keepsTicket {
		if arrivedAt = s.retries.take(identity, now); arrivedAt < now {
			ticket := auth.NewQueueTicket(time.Now(), now-arrivedAt, 0)
			ticket.Session = rand.Uint64() // each admits one viewer
			j.Ticket = s.Keys.SignTicket(ticket, j.Stream)
		}
	}
	outcome := s.Admit(r.Context(), &edge.Join{Request: &j.WatchRequest, Price: j.claim.price})
	switch acceptance, refusal := outcome.Acceptance, outcome.Refusal; {
	case acceptance != nil:
		j.claim.id, j.claim.granted, j.claim.requested = acceptance.SessionID>>claimIDShift, acceptance.Rendition, max(acceptance.Requested, acceptance.Rendition)
		if !j.claim.canFailOver {
			j.claim.requested = j.claim.granted
		}
		j.claim.requestedHash = playlist.NewLadder(acceptance.Broadcast.Renditions)[j.claim.requested]
		ticket := j.claim.signTicket(s.Keys, j.Stream)
		s.mutex.Lock()
		if previous := s.sessions[ticket]; previous != nil { // one resume ticket, twice in a millisecond
			s.removeSession(previous)
		}
		added := s.addSession(j.Stream, ticket, j.claim, acceptance.Entry, getInstant())
		added.feed.startStore(j.claim.granted, now)
		s.adoptAcceptance(added, acceptance, getInstant())
		s.mutex.Unlock()
		s.writeMultivariant(w, j, ticket, acceptance.Broadcast.Renditions)
	case refusal == nil:
		s.redirectJoin(w, j, outcome.RedirectURL)
	case refusal.Code == wire.CodeQueued && s.hasCDNCapacity():
		s.overflowJoin(r.Context(), w, j)
	default:
		if refusal.Code == wire.CodeQueued && !keepsTicket {
			s.retries.add(identity, retry{arrivedAt: arrivedAt, dueAt: now + refusal.GetRetryAfter()})
		}
		writeRefusal(w, refusal)
	}
}

func (s *Server) redirectJoin(w http.ResponseWriter, j *join, baseURL string) {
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
	w.Header().Set("Location", baseURL+FormatEntryPath(j.Stream)+"?"+j.query.Encode())
	w.Header().Set("Connection", "close") // the player comes back, if at all, on the resume port
	w.WriteHeader(http.StatusTemporaryRedirect)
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
func (s *Server) overflowJoin(ctx context.Context, w http.ResponseWriter, j *join) {
	// A CDN would have to wait for parts, and its viewers poll five times as often.
	j.claim.id, j.claim.isOverflow, j.claim.hasParts = rand.Uint64()>>claimIDShift, true, false
	s.mutex.Lock()
	f := s.acquireFeed(j.Stream, getInstant())
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.releaseFeed(f)
	}()
	ctx, cancel := context.WithTimeout(ctx, timing.StatusTimeout)
	defer cancel()
	current := f.current.Load()
	for ; current.status.State == wire.StatePending && ctx.Err() == nil; current = f.current.Load() {
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
	broadcast := &current.status.Broadcast
	if j.claim.granted = broadcast.FindRendition(j.Rendition); j.claim.granted < 0 {
		j.claim.granted = len(broadcast.Renditions) - 1
	}
	switch j.claim.requested = j.claim.granted; {
	case current.status.State == wire.StatePending:
		writeRefusal(w, &wire.Refusal{Code: wire.CodeUnavailable, Message: fmt.Sprintf("no upstream answered for stream %q", j.Stream), RetryAfterMillis: 500})
	case !current.status.State.IsOnAir():
		writeRefusal(w, &wire.Refusal{Code: wire.CodeUnknownStream, Message: fmt.Sprintf("nobody is broadcasting stream %q", j.Stream), RetryAfterMillis: 1000})
	default:
		s.metrics.overflows.Inc()
		j.claim.requestedHash = current.ladder[j.claim.requested]
		s.writeMultivariant(w, j, j.claim.signTicket(s.Keys, j.Stream), broadcast.Renditions)
	}
}

func (s *Server) writeMultivariant(w http.ResponseWriter, j *join, ticket string, renditions []segment.Rendition) {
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
		if j.isMultiplexed && j.claim.canFailOver {
			pathways[0].baseURL = s.Self.PublicURL
		}
	}
	body := renderMultivariant(j.Stream, name, steeringURL, pathways, renditions[:j.claim.requested+1])
	w.Header().Set("Content-Type", PlaylistType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Write(body) // a session that is never used expires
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
