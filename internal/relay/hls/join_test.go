package hls

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestJoinThatIsRedirectedAndQueuedKeepsItsPosition(t *testing.T) {
	for name, isRetry := range map[string]bool{"first attempt": false, "retry": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", "edge-0", "edge-1")
			r := c.relays["edge-0"]
			entryURL := r.url + FormatEntryPath("shop")
			c.fill("edge-0", -0.02*testLinkRate)
			if isRetry {
				release := c.fill("edge-1", -0.02*testLinkRate)
				c.fetch(entryURL, http.StatusServiceUnavailable)
				r.makeRetriesDue()
				release()
			}
			response, _ := c.fetch(entryURL, http.StatusTemporaryRedirect)
			c.fill("edge-1", -0.02*testLinkRate)
			for response.StatusCode == http.StatusTemporaryRedirect {
				response, _ = c.fetch(response.Header.Get("Location"), 0)
			}
			c.requirePositionIsKept(r)
		})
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

func TestFullRelayThatIsNoHolderListsASessionAgain(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1", "edge-2", "edge-3", "edge-4")
	variants := c.join("edge-0", "?rendition=low")
	path := strings.TrimPrefix(strings.TrimSuffix(variants[0], "0/live.m3u8"), c.relays["edge-0"].url) + entryName
	listedCount := 0
	for id, relay := range c.relays {
		if strings.Contains(strings.Join(variants, " "), relay.url+"/") {
			continue
		}
		c.fill(id, 0)
		if listed := c.listURIs(relay.url + path); !strings.HasPrefix(listed[0], relay.url+"/") {
			t.Errorf("got %q, expected %s first", listed, id)
		}
		listedCount++
	}
	if listedCount != 2 {
		t.Errorf("%d relays are no holders, expected 2", listedCount)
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

// requirePositionIsKept makes the retry at r due, and requires that it is queued with a wait of over a minute.
func (c *testCluster) requirePositionIsKept(r *testRelay) {
	c.t.Helper()
	r.makeRetriesDue()
	var refusal wire.Refusal
	c.fetchJSON(r.url+FormatEntryPath("shop"), http.StatusServiceUnavailable, &refusal)
	ticket, err := c.keys.VerifyTicket(refusal.Ticket, "shop", time.Now())
	if requireNoError(c.t, err); ticket.Waited < time.Minute {
		c.t.Errorf("the player has waited %v, expected over a minute", ticket.Waited)
	}
}

// makeRetriesDue also adds a minute to each wait.
func (r *testRelay) makeRetriesDue() {
	r.retries.mutex.Lock()
	defer r.retries.mutex.Unlock()
	for _, retries := range r.retries.byIdentity {
		retries[0].arrivedAt -= time.Minute
		retries[0].dueAt = r.getInstant()
	}
}

func TestRetryThatIsRefusedAsUnavailableKeepsItsPosition(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r := c.relays["edge-0"]
	c.fill("edge-0", -0.02*testLinkRate)
	c.fetch(r.url+FormatEntryPath("shop"), http.StatusServiceUnavailable)
	r.makeRetriesDue()
	r.upstream.isLost.Store(true)
	c.fetch(r.url+FormatEntryPath("shop"), http.StatusServiceUnavailable)
	r.upstream.isLost.Store(false)
	c.requirePositionIsKept(r)
}

func TestRetryAtTheURLOfTheLastRedirectIsNotPinned(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	r := c.relays["edge-0"]
	c.fill("edge-0", -0.02*testLinkRate)
	response, _ := c.fetch(r.url+FormatEntryPath("shop"), http.StatusTemporaryRedirect)
	release := c.fill("edge-1", -0.02*testLinkRate)
	response, _ = c.fetch(response.Header.Get("Location"), http.StatusTemporaryRedirect)
	address := response.Header.Get("Location")
	c.fetch(address, http.StatusServiceUnavailable)
	release()
	r.makeRetriesDue()
	response, _ = c.fetch(address, http.StatusTemporaryRedirect)
	c.publish(1)
	c.fetch(response.Header.Get("Location"), http.StatusOK)
}

func TestPlayerWhoseEntryRelayHasLeftIsRedirectedAgain(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	c.fill("edge-0", -0.02*testLinkRate)
	release := c.fill("edge-1", -0.02*testLinkRate)
	address := c.relays["edge-0"].url + FormatEntryPath("shop") + "?entry=removed&hops=3&redirect=1"
	c.requireHint(address)
	release()
	response, _ := c.fetch(address, http.StatusTemporaryRedirect)
	c.fetch(response.Header.Get("Location"), http.StatusOK)
}
