package hls

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// holderCount is the number of relays at which a player that can fail over has its playlists.
	holderCount     = 3
	holderSeparator = "-"
	// maxDrawCount draws precede a scan of a pool.
	maxDrawCount = 8
)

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

// draw returns a relay by seed that is not in holders, and shares the fewest risks with them. It returns nil if there
// is no other.
func (p *pool) draw(seed uint64, holders ...*topology.Node) (best *topology.Node) {
	if p == nil || len(p.nodes) == 0 {
		return nil
	}
	var start int
	bestCount := math.MaxInt
	consider := func(node *topology.Node) {
		isHolder := slices.ContainsFunc(holders, func(holder *topology.Node) bool { return holder.ID == node.ID })
		if count := node.CountSharedRisks(holders...); !isHolder && count < bestCount {
			best, bestCount = node, count
		}
	}
	// A scan alone would give a whole domain's share to the relay that follows it.
	for attempt := 0; attempt < maxDrawCount && bestCount > 0; attempt++ {
		seed = topology.MixHash(seed + 1)
		start = sort.SearchFloat64s(p.totals, float64(seed>>11)/(1<<53)*p.totals[len(p.totals)-1])
		consider(p.nodes[start])
	}
	for offset := 1; offset < len(p.nodes) && bestCount > 0; offset++ {
		consider(p.nodes[(start+offset)%len(p.nodes)])
	}
	return best
}

// relayIndex is one view's relays, arranged for choosing the holders of playlists. Its draws depend only
// on the view, the penalties and the session, so every relay gives a player the same pathways until those change.
type relayIndex struct {
	view       *topology.View
	demotedIDs *admission.IDSet // these hold no new playlists
	// Every relay, by formatNodeHash and by both of its base URLs.
	nodesByHash, nodesByURL map[string]*topology.Node

	// The usable relays that can hold playlists.
	owned, edges pool
	regions      map[string]*pool
}

func newRelayIndex(view *topology.View, demotedIDs *admission.IDSet) *relayIndex {
	r := &relayIndex{
		view: view, demotedIDs: demotedIDs, regions: map[string]*pool{},
		nodesByHash: map[string]*topology.Node{}, nodesByURL: map[string]*topology.Node{},
	}
	if view == nil {
		return r
	}
	for _, id := range slices.Sorted(maps.Keys(view.Nodes)) {
		node := view.Nodes[id]
		if node.Role != topology.RoleRelay {
			continue
		}
		r.nodesByHash[formatNodeHash(node)] = node
		if !node.IsUsable() {
			continue
		}
		r.nodesByURL[node.PublicURL], r.nodesByURL[node.GetResumeURL()] = node, node
		if r.isDemoted(node) {
			continue
		}
		if node.Tier != topology.TierCloud {
			r.owned.add(node)
		}
		if node.Tier == topology.TierEdge {
			r.edges.add(node)
			r.regions[node.Region] = cmp.Or(r.regions[node.Region], &pool{})
			r.regions[node.Region].add(node)
		}
	}
	return r
}

func (s *Server) getRelayIndex() *relayIndex {
	view, demotedIDs, current := s.GetView(), s.Admission.GetDemotedIDs(), s.relayIndex.Load()
	if current == nil || current.view != view || current.demotedIDs != demotedIDs {
		current = newRelayIndex(view, demotedIDs)
		s.relayIndex.Store(current)
	}
	return current
}

// formatNodeHash returns the name of a relay in URLs, which is also the ID of its pathway.
func formatNodeHash(node *topology.Node) string {
	const bitCount = 46 // nine digits
	return strconv.FormatUint(topology.HashString(node.ID)>>(64-bitCount), 36)
}

func formatHolders(nodes []*topology.Node) string {
	hashes := make([]string, len(nodes))
	for index, node := range nodes {
		hashes[index] = formatNodeHash(node)
	}
	return strings.Join(hashes, holderSeparator)
}

func (r *relayIndex) isDemoted(node *topology.Node) bool { return (*r.demotedIDs)[node.ID] }

// isUsable and isDraining take a node of an earlier view.
func (r *relayIndex) isUsable(node *topology.Node) bool {
	current := r.view.Nodes[node.ID]
	return current != nil && current.IsUsable()
}

func (r *relayIndex) isDraining(node *topology.Node) bool {
	current := r.view.Nodes[node.ID]
	return current != nil && current.Alive && current.State == topology.StateDraining
}

// findUsable returns the usable ones of holders, without excluded, which may be nil.
func (r *relayIndex) findUsable(holders string, excluded *topology.Node) (nodes []*topology.Node) {
	for hash := range strings.SplitSeq(holders, holderSeparator) {
		if node := r.nodesByHash[hash]; node != nil && node.IsUsable() && (excluded == nil || node.ID != excluded.ID) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// findPreviousHolder returns the tag of the holder that a player tries just before self, or 0 if there is none.
func (r *relayIndex) findPreviousHolder(holders string, self *topology.Node) admission.Tag {
	hashes := strings.Split(holders, holderSeparator)
	if index := slices.Index(hashes, formatNodeHash(self)); index > 0 && r.nodesByHash[hashes[index-1]] != nil {
		return admission.ComputeNodeTag(r.nodesByHash[hashes[index-1]])
	}
	return 0
}

// chooseHolders returns the relays that hold the playlists of a session that self has admitted, the primary one first. A
// player may reload from its first address for ever, so that is never a cloud relay. viaHash names
// the edge that redirected the player, which is near it and can resume its TLS session.
func (r *relayIndex) chooseHolders(self *topology.Node, c claim, viaHash string) []*topology.Node {
	primary := self
	if via := r.nodesByHash[viaHash]; self.Tier == topology.TierCloud && via != nil && via.IsUsable() && via.Tier != topology.TierCloud {
		primary = via
	} else if self.Tier == topology.TierCloud || r.view != nil && r.isDraining(self) && c.canFailOver {
		primary = cmp.Or(r.edges.draw(c.id), r.owned.draw(c.id), self)
	}
	if !c.canFailOver {
		return []*topology.Node{primary}
	}
	return r.drawHolders(c.id, []*topology.Node{primary})
}

// drawHolders extends nodes to holderCount, as far as there are owned relays. Half of the sessions have their first
// redundant holder in the region: one region's reserves and cores alone cannot take a failed relay's viewers.
// Every other holder is in a further failure domain, if there is one.
func (r *relayIndex) drawHolders(sessionID uint64, nodes []*topology.Node) []*topology.Node {
	for len(nodes) < holderCount {
		var node *topology.Node
		seed := sessionID*holderCount + uint64(len(nodes))
		if len(nodes) == 1 && sessionID%2 == 0 {
			node = r.regions[nodes[0].Region].draw(seed, nodes...)
		}
		if node == nil {
			node = r.edges.draw(seed, nodes...)
		}
		// Only a central relay is in another domain than the edges of a single region.
		isLast := len(nodes) == holderCount-1
		if node == nil || isLast && len(r.regions) == 1 && node.CountSharedRisks(nodes...) >= len(nodes) {
			node = r.owned.draw(seed, nodes...)
		}
		if node == nil {
			break
		}
		nodes = append(nodes, node)
	}
	return nodes
}
