package hls

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// newView has two central relays, two cloud relays, and four edges in two regions.
func newView() *topology.View {
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	for tier, count := range map[topology.Tier]int{topology.TierCentral: 2, topology.TierCloud: 2, topology.TierEdge: 4} {
		for index := range count {
			id := fmt.Sprintf("%s-%d", tier, index)
			view.Nodes[id] = &topology.Node{
				ID: id, Role: topology.RoleRelay, Tier: tier, Region: fmt.Sprint(index / 2), PublicURL: "http://" + id + ".test",
				EgressRate: 1e6, State: topology.StateActive, Alive: true,
			}
		}
	}
	return view
}

func TestSteeringLeavesOnlyARelayThatIsNotUsable(t *testing.T) {
	for name, change := range map[string]func(*topology.Node){
		"active":   func(*topology.Node) {},
		"draining": func(node *topology.Node) { node.State = topology.StateDraining },
		"dead":     func(node *topology.Node) { node.Alive = false },
	} {
		view := newView()
		current := view.Nodes["edge-0"]
		change(current)
		r := newRelayIndex(view)
		for id := range uint64(50) {
			c := claim{id: id, ceiling: 1, isMovable: true, issuedAt: time.Unix(1000, 0)}
			pathwayID := formatPathwayID(current, c)
			for _, server := range view.Nodes {
				manifest := r.buildManifest(server, "shop", "T", c, pathwayID)
				first := r.findPathwayNode(manifest.Priority[0])
				if expected := map[bool]string{true: "edge-0", false: "edge-1"}[current.IsUsable()]; first.ID != expected || len(manifest.Priority) != 1+fallbackCount {
					t.Fatalf("%s: got %+v, expected %s first", name, manifest, expected)
				}
				if strings.HasPrefix(manifest.ReloadURI, first.PublicURL) || strings.HasPrefix(manifest.ReloadURI, current.PublicURL) {
					t.Fatalf("%s: %s would steer its own or its former viewer", name, manifest.ReloadURI)
				}
				for _, clone := range manifest.Clones {
					node := r.findPathwayNode(clone.ID)
					if uris := clone.Replacement.URIsByVariant; node.Tier == topology.TierCentral || len(uris) != 2 || uris["1"] != node.PublicURL+"/v1/streams/shop/hls/T/1/live.m3u8" {
						t.Fatalf("%s: got the clone %+v of %s", name, clone, node.ID)
					}
				}
			}
		}
	}
}

func TestMultivariantPlaylist(t *testing.T) {
	view := newView()
	renditions := []segment.Rendition{{Bitrate: 1, Codecs: "a\",X=\"\n#EXT-X-ENDLIST\na"}, {Bitrate: 2, Codecs: "avc1.64001f,mp4a.40.2"}, {Bitrate: 3}}
	for isMovable, pathwayCount := range map[bool]int{false: 1, true: 1 + fallbackCount} {
		text := string(newRelayIndex(view).renderMultivariant(view.Nodes["edge-0"], "shop", "T", claim{ceiling: 1, isMovable: isMovable}, renditions))
		if strings.Count(text, "live.m3u8") != 2*pathwayCount || strings.Count(text, "CODECS=") != pathwayCount || strings.Contains(text, "ENDLIST") ||
			!strings.Contains(text, "steering.json") || strings.Contains(text, `SERVER-URI="http://edge-0`) || strings.Contains(text, `SERVER-URI="http://cloud`) {
			t.Errorf("got, for a claim with isMovable %t:\n%s", isMovable, text)
		}
	}
}
