package hls

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// steeringTTL only paces the drain of an owned relay. A player leaves a relay that fails without asking the steering server.
const steeringTTL = 8 * time.Second

// steeringManifest is the JSON document of HLS content steering.
type steeringManifest struct {
	Version   int            `json:"VERSION"`
	TTL       int            `json:"TTL"`
	ReloadURI string         `json:"RELOAD-URI,omitempty"`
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

// answerSteering needs no session: the request names the player's pathways, and the view says which of those relays stay.
func (s *Server) answerSteering(r *request, now instant) *response {
	s.mutex.RLock()
	current, ticket := s.sessions[r.ticket], r.ticket
	s.mutex.RUnlock()
	var c claim
	var err error
	// A ticket without a session may be forged by a stolen node, and must not outlast its revocation.
	vouch := func(name sessionName, _ *topology.Node) sessionName { return name }
	if current.matches(r) {
		vouch = func(name sessionName, recipient *topology.Node) sessionName {
			return name.vouchAt(recipient, s.Keys, r.stream)
		}
		c = current.claim
		current.steeredAt.Store(int64(now))
		r.ticket = s.getPortableTicket(current) // the manifest names it only in other relays' URLs
	} else if c, err = verifyClaim(s.Keys, r, s.Now()); err != nil {
		return refuseTicket(err)
	}
	if r.keepsVoucher {
		s.Keys.KeepVoucher(r.voucher, ticket, r.stream)
	}
	if r.holders == "" {
		return newClientError(wire.CodeBadRequest, errors.New("the URL names no pathway"))
	}
	lowestVariant := c.getAnchor().FindLowestVariant(playlist.NewLadder(s.Table.PeekStatus(r.stream).Broadcast.Renditions))
	body, _ := json.Marshal(s.getRelayIndex().buildManifest(&s.Self, vouch, r, c, lowestVariant)) // it has only strings and integers
	return newResponse("application/json", body)
}

// buildManifest keeps a player on its pathway while that relay is usable, and replaces redundant pathways that are not.
// The player's own holder serves the next manifest, which saves it a connection.
func (r *relayIndex) buildManifest(
	self *topology.Node, vouch func(sessionName, *topology.Node) sessionName, request *request, c claim, lowestVariant int,
) steeringManifest {
	manifest := steeringManifest{Version: 1, TTL: int(steeringTTL.Seconds())}
	listedIDs := strings.Split(request.holders, holderSeparator)
	// Shaka quotes the ID, as the specification's examples do.
	currentID := strings.Trim(strings.ReplaceAll(request.pathwayID, "%22", ""), `"`)
	current := r.nodesByHash[currentID]
	if current == nil {
		currentID, current = listedIDs[0], r.nodesByHash[listedIDs[0]]
	}
	nodes := slices.DeleteFunc(r.findUsable(request.holders, current), r.isDemoted)
	if current != nil && current.IsUsable() {
		nodes = slices.Insert(nodes, 0, current)
	}
	nodes = r.drawHolders(c.id, nodes)
	for _, node := range nodes {
		id := formatNodeHash(node)
		manifest.Priority = append(manifest.Priority, id)
		if slices.Contains(listedIDs, id) {
			continue
		}
		clone := pathwayClone{BaseID: listedIDs[0], ID: id}
		clone.Replacement.URIsByVariant = map[string]string{}
		name := vouch(sessionName{ticket: request.ticket, holders: formatHolders(nodes)}, node)
		for index := lowestVariant; index <= c.requested; index++ {
			clone.Replacement.URIsByVariant[strconv.Itoa(index)] = formatPlaylistURL(node.GetResumeURL(), request.stream, name, index)
		}
		manifest.Clones = append(manifest.Clones, clone)
	}
	if !slices.Contains(manifest.Priority, currentID) {
		manifest.Priority = append(manifest.Priority, currentID)
	}
	if len(nodes) > 0 && nodes[0].ID != self.ID {
		name := vouch(sessionName{ticket: request.ticket, holders: request.holders}, nodes[0])
		manifest.ReloadURI = formatSessionURL(nodes[0].GetResumeURL(), request.stream, name) + steeringName
	}
	return manifest
}
