package hls

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// fallbackCount is the number of other relays that a movable player knows.
const fallbackCount = 3

// pool draws relays in proportion to their link rates.
type pool struct {
	nodes  []*topology.Node
	totals []float64 // running sum of EgressRate
}

func (p *pool) add(node *topology.Node) {
	total := node.EgressRate
	if count := len(p.totals); count > 0 {
		total += p.totals[count-1]
	}
	p.nodes, p.totals = append(p.nodes, node), append(p.totals, total)
}

// draw returns the relay that seed selects, or the next one that is not excluded, or nil.
func (p *pool) draw(seed uint64, excluded ...*topology.Node) *topology.Node {
	if p == nil || len(p.nodes) == 0 {
		return nil
	}
	start := sort.SearchFloat64s(p.totals, float64(topology.MixHash(seed)>>11)/(1<<53)*p.totals[len(p.totals)-1])
	for offset := range p.nodes {
		node := p.nodes[(start+offset)%len(p.nodes)]
		if !slices.ContainsFunc(excluded, func(other *topology.Node) bool { return other != nil && other.ID == node.ID }) {
			return node
		}
	}
	return nil
}

// relayIndex is one view's relays, arranged for steering. Its draws depend only on the view and the
// session, so every relay gives a player the same pathways until the view changes.
type relayIndex struct {
	view        *topology.View
	nodesByHash map[string]*topology.Node // every relay, by formatNodeHash

	// The usable relays.
	all, owned, edgeAndCloud pool
	regions                  map[string]*pool
}

func newRelayIndex(view *topology.View) *relayIndex {
	r := &relayIndex{view: view, nodesByHash: map[string]*topology.Node{}, regions: map[string]*pool{}}
	if view == nil {
		return r
	}
	for _, id := range slices.Sorted(maps.Keys(view.Nodes)) {
		node := view.Nodes[id]
		if node.Role != topology.RoleRelay {
			continue
		}
		if r.nodesByHash[formatNodeHash(node)] = node; !node.IsUsable() {
			continue
		}
		r.all.add(node)
		if node.Tier != topology.TierCloud {
			r.owned.add(node)
		}
		if node.Tier != topology.TierCentral {
			r.edgeAndCloud.add(node)
		}
		if node.Tier == topology.TierEdge {
			r.regions[node.Region] = cmp.Or(r.regions[node.Region], &pool{})
			r.regions[node.Region].add(node)
		}
	}
	return r
}

// getRelayIndex builds a relayIndex only on relays that have HLS requests.
func (s *Server) getRelayIndex() *relayIndex {
	view, current := s.GetView(), s.relayIndex.Load()
	if current == nil || current.view != view {
		current = newRelayIndex(view)
		s.relayIndex.Store(current)
	}
	return current
}

func formatNodeHash(node *topology.Node) string {
	return strconv.FormatUint(topology.HashString(node.ID), 36)
}

// formatPathwayID names a relay and a ticket. A player never updates a pathway, so a renewed ticket needs a new ID.
func formatPathwayID(node *topology.Node, c claim) string {
	return formatNodeHash(node) + "." + strconv.FormatInt(c.issuedAt.UnixMilli(), 36)
}

// findPathwayNode returns nil for a relay that the view lacks.
func (r *relayIndex) findPathwayNode(pathwayID string) *topology.Node {
	hash, _, _ := strings.Cut(pathwayID, ".")
	return r.nodesByHash[hash]
}

func (r *relayIndex) drawOwned(seed uint64) *topology.Node { return r.owned.draw(seed) }

// drawSteeringServer returns an owned relay other than current, or nil.
func (r *relayIndex) drawSteeringServer(sessionID uint64, current *topology.Node) *topology.Node {
	return r.owned.draw(^sessionID, current)
}

// drawFallbacks returns relays other than current, which may be nil: first one in its region, and central relays last.
func (r *relayIndex) drawFallbacks(sessionID uint64, current *topology.Node) []*topology.Node {
	drawn := append(make([]*topology.Node, 0, 1+fallbackCount), current)
	for index := range uint64(fallbackCount) {
		var node *topology.Node
		seed := sessionID*fallbackCount + index
		if index == 0 && current != nil {
			node = r.regions[current.Region].draw(seed, drawn...)
		}
		if node = cmp.Or(node, r.edgeAndCloud.draw(seed, drawn...), r.all.draw(seed, drawn...)); node != nil {
			drawn = append(drawn, node)
		}
	}
	return drawn[1:]
}
