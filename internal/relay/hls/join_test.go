package hls

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestRetryThatIsRedirectedAndQueuedKeepsItsPosition(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	r := c.relays["edge-0"]
	entryURL := r.url + FormatEntryPath("shop")
	c.fill("edge-0", -0.02*testLinkRate)
	release := c.fill("edge-1", -0.02*testLinkRate)
	c.fetch(entryURL, http.StatusServiceUnavailable)
	makeRetriesDue := func() {
		r.retries.mutex.Lock()
		defer r.retries.mutex.Unlock()
		for _, retries := range r.retries.byIdentity {
			retries[0].arrivedAt -= time.Minute
			retries[0].dueAt = r.getInstant()
		}
	}
	makeRetriesDue()
	release()
	response, _ := c.fetch(entryURL, http.StatusTemporaryRedirect)
	c.fill("edge-1", -0.02*testLinkRate)
	for response.StatusCode == http.StatusTemporaryRedirect {
		response, _ = c.fetch(response.Header.Get("Location"), 0)
	}
	makeRetriesDue()
	var refusal wire.Refusal
	c.fetchJSON(entryURL, http.StatusServiceUnavailable, &refusal)
	ticket, err := c.keys.VerifyTicket(refusal.Ticket, "shop", time.Now())
	if requireNoError(t, err); ticket.Waited < time.Minute {
		t.Errorf("the player has waited %v, expected over a minute", ticket.Waited)
	}
}

func TestDrainingRelayListsASessionElsewhere(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	address := strings.TrimSuffix(c.join("edge-0", "")[0], "0/live.m3u8") + entryName
	c.changeView(func(view *topology.View) { view.Nodes["edge-0"].State = topology.StateDraining })
	if variants := c.listURIs(address); !strings.HasPrefix(variants[0], c.relays["edge-1"].url+"/") {
		t.Errorf("got %q, expected edge-1 first", variants)
	}
}

func TestPlaylistBudgetDoesNotAssumeCompression(t *testing.T) {
	plain, compressed := &session{claim: claim{hasParts: true}}, &session{claim: claim{hasParts: true, acceptsGzip: true}}
	new(Server).placeSession(plain, placement{})
	new(Server).placeSession(compressed, placement{})
	if actual, expected := compressed.budgetRate.Load(), plain.budgetRate.Load(); actual != expected {
		t.Errorf("the budget is %d bytes/s, expected %d", actual, expected)
	}
}
