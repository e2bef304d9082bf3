// Package discovery serves a relay's public list of entry relays, and its public health check.
package discovery

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A relay lists at most maxOwnCount relays of its own region, and maxOtherCount of each other. Every relay
	// lists different ones, and redirects balance the rest.
	maxOwnCount, maxOtherCount = 8, 3
	// Central relays are listed only while there are fewer than minEdgeCount usable edges.
	minEdgeCount = 3
	cacheControl = "public, max-age=10, stale-while-revalidate=60, stale-if-error=86400"
)

// Server has no state but a cache. Set the exported fields before AddRoutes.
type Server struct {
	Self topology.Node
	// GetView returns nil until the relay knows the cluster.
	GetView func() *topology.View
	// CheckReadiness returns nil while the relay takes clients.
	CheckReadiness func() error

	latest atomic.Pointer[response]
}

type response struct {
	view *topology.View
	body []byte // nil if view has no entry relay
}

// AddRoutes serves wire.EntriesPath and wire.HealthPath.
func (s *Server) AddRoutes(mux routing.Registrar) {
	mux.HandleFunc("GET "+wire.EntriesPath, s.serveEntries)
	mux.HandleFunc("GET "+wire.HealthPath, s.serveHealth)
}

func (s *Server) serveEntries(w http.ResponseWriter, _ *http.Request) {
	view, current := s.GetView(), s.latest.Load()
	if current == nil || current.view != view {
		current = &response{view: view}
		if regions := selectEntries(view, &s.Self); len(regions) > 0 {
			current.body, _ = json.Marshal(wire.Entries{Region: s.Self.Region, Regions: regions}) // strings always encode
		}
		s.latest.Store(current)
	}
	if current.body == nil { // a cache keeps its earlier list
		(&wire.Refusal{Code: wire.CodeUnavailable, Message: "this relay knows no usable entry relay", RetryAfterMillis: 1000}).WriteResponse(w)
		return
	}
	w.Header().Set("Cache-Control", cacheControl)
	s.writeJSON(w, current.body)
}

// serveHealth does not give the cause, which may name internal addresses and files. The monitor's /readyz does.
func (s *Server) serveHealth(w http.ResponseWriter, _ *http.Request) {
	if s.CheckReadiness() != nil {
		(&wire.Refusal{Code: wire.CodeUnavailable, Message: "this relay takes no new clients"}).WriteResponse(w)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	s.writeJSON(w, []byte(`{"status":"ok"}`))
}

func (s *Server) writeJSON(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Write(body) // a write error means that the client has left
}

// selectEntries returns the public URLs that self lists, by region. Cloud relays are left out: they do not outlive a cached list.
func selectEntries(view *topology.View, self *topology.Node) map[string][]string {
	if view == nil {
		return nil
	}
	byTier := map[topology.Tier][]*topology.Node{}
	for _, node := range view.Nodes {
		if node.Role == topology.RoleRelay && node.IsUsable() {
			byTier[node.Tier] = append(byTier[node.Tier], node)
		}
	}
	nodes := byTier[topology.TierEdge]
	if len(nodes) < minEdgeCount {
		nodes = append(nodes, byTier[topology.TierCentral]...)
	}
	getRank := func(node *topology.Node) uint64 { return topology.HashString(self.ID + "/" + node.ID) }
	slices.SortFunc(nodes, func(a, b *topology.Node) int { return cmp.Compare(getRank(a), getRank(b)) })
	regions := map[string][]string{}
	for _, node := range nodes {
		if count := len(regions[node.Region]); count < maxOtherCount || node.Region == self.Region && count < maxOwnCount {
			regions[node.Region] = append(regions[node.Region], node.PublicURL)
		}
	}
	return regions
}
