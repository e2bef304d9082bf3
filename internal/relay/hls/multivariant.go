package hls

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// multivariant is a multivariant playlist.
type multivariant struct {
	steeringURL string // used if there are several pathways
	pathways    []pathway
	// renditions are those of the variants from firstVariant on.
	renditions   []segment.Rendition
	firstVariant int
	startBitrate int // see playlist.StartBitrateID; 0 if the path sets no limit
}

// pathway is one source of every variant.
type pathway struct {
	id        string
	formatURL func(variant int) string
}

func newSessionPathway(id, baseURL, stream string, name sessionName) pathway {
	return pathway{id, func(variant int) string { return formatPlaylistURL(baseURL, stream, name, variant) }}
}

// setHolders gives m a pathway at each of holders. Only the first is told name.segmentRelay.
func (m *multivariant) setHolders(keys *auth.Keys, stream string, name sessionName, holders []*topology.Node) {
	for index, node := range holders {
		name = name.vouchAt(node, keys, stream)
		if index == 0 {
			m.steeringURL = formatSessionURL(node.GetResumeURL(), stream, name) + steeringName
		}
		m.pathways = append(m.pathways, newSessionPathway(formatNodeHash(node), node.GetResumeURL(), stream, name))
		name.segmentRelay = ""
	}
}

func (m *multivariant) buildResponse() *response {
	answer := newResponse(PlaylistType, m.render())
	answer.IsCompressible = false // it is not shared, and gzip would cost a tenth of the handshake
	return answer
}

// RenderVariants returns a multivariant playlist with one pathway. formatURL takes the index of a rendition.
func RenderVariants(renditions []segment.Rendition, formatURL func(variant int) string) []byte {
	return (&multivariant{renditions: renditions, pathways: []pathway{{formatURL: formatURL}}}).render()
}

func (m *multivariant) render() []byte {
	buffer := []byte("#EXTM3U\n#EXT-X-VERSION:7\n")
	buffer = appendStartBitrate(buffer, m.startBitrate)
	isRedundant := len(m.pathways) > 1
	if isRedundant {
		const format = "#EXT-X-CONTENT-STEERING:SERVER-URI=\"%s\",PATHWAY-ID=\"%s\"\n"
		buffer = fmt.Appendf(buffer, format, m.steeringURL, m.pathways[0].id)
	}
	for _, p := range m.pathways {
		for index, rendition := range m.renditions {
			// Only the peak bitrate is declared.
			buffer = fmt.Appendf(buffer, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%[1]d", rendition.Bitrate)
			if isCodecList(rendition.Codecs) {
				buffer = fmt.Appendf(buffer, ",CODECS=\"%s\"", rendition.Codecs)
			}
			if rendition.Width > 0 && rendition.Height > 0 {
				buffer = fmt.Appendf(buffer, ",RESOLUTION=%dx%d", rendition.Width, rendition.Height)
			}
			if isRedundant {
				buffer = fmt.Appendf(buffer, ",STABLE-VARIANT-ID=\"%d\",PATHWAY-ID=\"%s\"", m.firstVariant+index, p.id)
			}
			buffer = fmt.Appendf(buffer, "\n%s\n", p.formatURL(m.firstVariant+index))
		}
	}
	return buffer
}

// isCodecList reports whether codecs, which the broadcaster chose, can go into a quoted attribute.
func isCodecList(codecs string) bool {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.,-"
	return codecs != "" && strings.Trim(codecs, alphabet) == ""
}

// newCDNPathway returns the playlists of renditions below a show's directory at the CDN.
func newCDNPathway(directoryURL string, renditions []segment.Rendition, quirk playlist.Quirk) pathway {
	if quirk == playlist.QuirkReloadsInit {
		quirk = 0 // all URIs are at one host
	}
	ladder := playlist.NewLadder(renditions)
	return pathway{cdnPathwayID, func(variant int) string {
		return directoryURL + strconv.Itoa(variant) + "/" + formatCDNPlaylistName(ladder[variant], quirk)
	}}
}

// answerMultivariant lists a running session again, with the stream's present ladder and with usable holders.
func (s *Server) answerMultivariant(e *exchange, now instant) *response {
	version, c := e.waitsFor, e.session.claim
	switch {
	case version.isEnded:
		return showEndedResponse
	case !version.status.State.IsOnAir() && e.mayWait(now, mediaTimeout):
		return nil
	case len(version.ladder) == 0:
		return newUnavailableResponse("this relay does not have the stream's status")
	case s.mayWaitForRaise(e, now):
		return nil
	}
	name := sessionName{ticket: e.ticket}
	if raised := s.tryRaise(e, now); raised != nil {
		c, name = raised.claim, sessionName{ticket: raised.ticket, segmentRelay: formatNodeHash(cmp.Or(raised.placement.Load().node, &s.Self))}
	}
	anchor, index := c.getAnchor(), s.getRelayIndex()
	m := multivariant{firstVariant: anchor.FindLowestVariant(version.ladder)}
	for variant := m.firstVariant; variant <= c.requested; variant++ {
		rendition := anchor.FindRendition(version.ladder, variant)
		m.renditions = append(m.renditions, version.status.Broadcast.Renditions[rendition])
		if version.status.Broadcast.Renditions[rendition].Name == e.highestRendition {
			break
		}
	}
	holders := index.chooseHolders(&s.Self, c, "")
	name.holders = formatHolders(holders)
	m.setHolders(s.Keys, e.stream, name, holders)
	return m.buildResponse()
}

// findRaisedRendition returns the rendition that e names, and whether that is above its session's highest.
func (e *exchange) findRaisedRendition() (rendition int, isRaise bool) {
	c, ladder := e.session.claim, e.waitsFor.ladder
	rendition = e.waitsFor.status.Broadcast.FindRendition(e.highestRendition)
	if e.highestRendition == "" {
		rendition = len(ladder) - 1
	}
	mayRaise := e.hasRendition && !e.isHead && !c.isOverflow
	return rendition, mayRaise && rendition > c.getAnchor().FindRendition(ladder, c.requested)
}

// reservationPollInterval is how often a request for a higher rendition looks for the parent's answer.
const reservationPollInterval = 20 * time.Millisecond

// mayWaitForRaise reports whether e must wait for the parent to grant or refuse a higher rendition. A player asks only once.
func (s *Server) mayWaitForRaise(e *exchange, now instant) bool {
	rendition, isRaise := e.findRaisedRendition()
	if !isRaise {
		return false
	}
	isGranted, isRefused := s.Upstream.Reserve(e.stream, live.Reservation{Renditions: 1 << rendition})
	if isGranted || isRefused || !e.mayWait(now, timing.StatusTimeout) {
		return false
	}
	e.deadline = min(e.deadline, now+reservationPollInterval)
	return true
}

// tryRaise returns a session for the rendition that e names, if that is above its own session's highest and a newcomer
// would be admitted for it. Otherwise it returns nil. The ticket keeps the ID and the time of e's, so one play token yields
// at most one for each rendition of an epoch.
func (s *Server) tryRaise(e *exchange, now instant) *session {
	c, ladder, broadcast := e.session.claim, e.waitsFor.ladder, &e.waitsFor.status.Broadcast
	rendition, isRaise := e.findRaisedRendition()
	if !isRaise {
		return nil
	}
	c.granted, c.requested, c.requestedHash, c.epoch = rendition, rendition, ladder[rendition], uint16(broadcast.Epoch)
	ticket := c.signTicket(s.Keys, e.stream)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	raised := s.sessions[ticket]
	if raised == nil && !s.isClosed.Load() && !e.session.feed.isLost {
		if raised = s.addSession(e.stream, ticket, c, nil, now); !s.tryReturn(raised, broadcast, now) {
			return nil
		}
	}
	return raised
}
