package hls

import (
	"encoding/json"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// steeringTTL only paces a drain. A player leaves a relay that fails without asking the steering server.
	steeringTTL = 8 * time.Second
	// ticketRenewalAge leaves most of a ticket's lifetime for an outage of the steering server.
	ticketRenewalAge = auth.TicketLifetime / 3
	maxPathwayIDSize = 32
)

// steeringManifest is the JSON document of HLS content steering.
type steeringManifest struct {
	Version   int            `json:"VERSION"`
	TTL       int            `json:"TTL"`
	ReloadURI string         `json:"RELOAD-URI"`
	Priority  []string       `json:"PATHWAY-PRIORITY"`
	Clones    []pathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

type pathwayClone struct {
	BaseID      string `json:"BASE-ID"`
	ID          string `json:"ID"`
	Replacement struct {
		// URIsByVariant is used because HOST cannot change the port.
		URIsByVariant map[string]string `json:"PER-VARIANT-URIS"`
	} `json:"URI-REPLACEMENT"`
}

// answerSteering needs no state: the request names the player's pathway, and the view says whether that relay stays.
func (s *Server) answerSteering(request *request, now instant) *response {
	c, err := verifyClaim(s.Keys, request.ticket, request.stream)
	if err != nil {
		return newRefusalResponse(&wire.Refusal{Code: wire.CodeUnauthorized, Message: err.Error()})
	}
	if len(request.pathwayID) > maxPathwayIDSize {
		return newRefusalResponse(&wire.Refusal{Code: wire.CodeBadRequest, Message: "_HLS_pathway is not a pathway of this cluster"})
	}
	s.steeredAt.Store(int64(now))
	ticket := request.ticket
	if !c.isMovable || time.Since(c.issuedAt) > ticketRenewalAge {
		c.isMovable, c.issuedAt = true, time.Now()
		ticket = c.signTicket(s.Keys, request.stream)
	}
	body, _ := json.Marshal(s.getRelayIndex().buildManifest(&s.Self, request.stream, ticket, c, request.pathwayID)) // it has only strings and integers
	return newResponse("application/json", body)
}

// buildManifest keeps a player on its pathway while that relay is usable, and steering on a usable relay other than that one.
func (r *relayIndex) buildManifest(self *topology.Node, stream, ticket string, c claim, pathwayID string) steeringManifest {
	manifest := steeringManifest{Version: 1, TTL: int(steeringTTL.Seconds()), Priority: []string{}}
	current := r.findPathwayNode(pathwayID)
	fallbacks := r.drawFallbacks(c.id, current)
	for _, node := range fallbacks {
		clone := pathwayClone{BaseID: pathwayID, ID: formatPathwayID(node, c)}
		clone.Replacement.URIsByVariant = map[string]string{}
		for index := range c.ceiling + 1 {
			clone.Replacement.URIsByVariant[strconv.Itoa(index)] = formatPlaylistURL(node, stream, ticket, index)
		}
		manifest.Priority, manifest.Clones = append(manifest.Priority, clone.ID), append(manifest.Clones, clone)
	}
	switch {
	case pathwayID == "": // with no base to clone, the player keeps the order of its multivariant playlist
		manifest.Priority, manifest.Clones = manifest.Priority[:0], nil
	case current == nil || current.IsUsable() || len(fallbacks) == 0: // a relay that this view lacks has only just started
		manifest.Priority = append([]string{pathwayID}, manifest.Priority...)
	default:
		manifest.Priority, current = append(manifest.Priority, pathwayID), fallbacks[0]
	}
	server := self
	if entry := r.nodesByHash[formatNodeHash(self)]; entry == nil || !entry.IsUsable() || entry == current {
		if other := r.drawSteeringServer(c.id, current); other != nil {
			server = other
		}
	}
	manifest.ReloadURI = formatSteeringURL(server, stream, ticket)
	return manifest
}
