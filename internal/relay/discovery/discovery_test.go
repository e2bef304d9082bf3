package discovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func addRelays(view *topology.View, tier topology.Tier, region string, count int) {
	for index := range count {
		id := fmt.Sprint(tier, "-", region, index)
		view.Nodes[id] = &topology.Node{ID: id, Role: topology.RoleRelay, Tier: tier, Region: region, PublicURL: id, Alive: true, State: topology.StateActive}
	}
}

func TestEveryEdgeIsListedBySomeRelayAndListsAreBounded(t *testing.T) {
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	addRelays(view, topology.TierEdge, "north", 40)
	addRelays(view, topology.TierEdge, "south", 40)
	addRelays(view, topology.TierCentral, "north", 2)
	addRelays(view, topology.TierCloud, "north", 2)
	view.Nodes["edge-north0"].Alive, view.Nodes["edge-north1"].State = false, topology.StateDraining
	listed := map[string]bool{}
	for _, self := range view.Nodes {
		regions := selectEntries(view, self)
		if own, total := len(regions[self.Region]), len(regions["north"])+len(regions["south"]); own != maxOwnCount || total != maxOwnCount+maxOtherCount {
			t.Fatalf("%s lists %v", self.ID, regions)
		}
		for _, url := range slices.Concat(regions["north"], regions["south"]) {
			listed[url] = true
		}
	}
	for id, node := range view.Nodes {
		if expected := node.Tier == topology.TierEdge && node.IsUsable(); listed[id] != expected {
			t.Errorf("%s is listed: %v, expected %v", id, listed[id], expected)
		}
	}
}

func TestResponsesFollowTheViewAndReadiness(t *testing.T) {
	var view *topology.View
	readiness, mux := errors.New("cannot read /etc/secret"), http.NewServeMux()
	(&Server{
		Self: topology.Node{Region: "north"}, GetView: func() *topology.View { return view }, CheckReadiness: func() error { return readiness },
	}).AddRoutes(mux)
	checkResponse := func(path string, expectedStatus int, expectedCaching string) []byte {
		t.Helper()
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		if caching := recorder.Header().Get("Cache-Control"); recorder.Code != expectedStatus || caching != expectedCaching || strings.Contains(recorder.Body.String(), "secret") {
			t.Errorf("%s: status %d, Cache-Control %q, body %s", path, recorder.Code, caching, recorder.Body)
		}
		return recorder.Body.Bytes()
	}
	checkResponse(wire.EntriesPath, http.StatusServiceUnavailable, "no-store")
	checkResponse(wire.HealthPath, http.StatusServiceUnavailable, "no-store")

	view, readiness = &topology.View{Nodes: map[string]*topology.Node{}}, nil
	addRelays(view, topology.TierEdge, "north", 1)
	addRelays(view, topology.TierCentral, "south", 1)
	checkResponse(wire.HealthPath, http.StatusOK, "no-store")
	var entries wire.Entries
	if err := json.Unmarshal(checkResponse(wire.EntriesPath, http.StatusOK, cacheControl), &entries); err != nil ||
		fmt.Sprint(entries) != "{north map[north:[edge-north0] south:[central-south0]]}" {
		t.Errorf("got %v and error %v, expected the edge and the central relay", entries, err)
	}
}
