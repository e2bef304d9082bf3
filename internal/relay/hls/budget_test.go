package hls

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestResumeTicketOpensNoSessionInAFullCluster(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	c.fill("edge-0", -0.02*testLinkRate)
	for _, kind := range []auth.TicketKind{auth.TicketResume, auth.TicketDisplaced} {
		ticket := c.keys.SignTicket(auth.Ticket{Kind: kind, NotBefore: time.Now(), Session: 1 << 40}, "shop")
		c.fetch(c.relays["edge-0"].url+FormatEntryPath("shop")+"?pin=1&ticket="+ticket, http.StatusServiceUnavailable)
	}
}

// fetchStatusFrom sends one request from the address 127.0.0.HOST.
func (c *testCluster) fetchStatusFrom(host byte, method, address string, header http.Header) int {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	request, err := http.NewRequest(method, address, nil)
	requireNoError(c.t, err)
	request.Header = header
	response, err := (&http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}).Do(request)
	requireNoError(c.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(c.t, err)
	return response.StatusCode
}

func TestHeadIsNotChargedForTheBody(t *testing.T) {
	c, _ := startFullCluster(t)
	uri := c.listURIs(c.join("edge-0", "")[1])[0]
	for index := range 100 {
		if status := c.fetchStatusFrom(1, http.MethodHead, uri, nil); status != http.StatusOK {
			t.Fatalf("request %d got status %d", index, status)
		}
	}
}

func TestOneAddressCannotExhaustTheBudgetOfTheCDN(t *testing.T) {
	c, _ := startFullCluster(t)
	uris := c.listURIs(c.join("edge-0", "")[1])
	for count := 0; c.fetchStatusFrom(2, http.MethodGet, uris[0], nil) == http.StatusOK; count++ {
		if count > 1000 {
			t.Fatal("the pulls have no budget")
		}
	}
	for _, uri := range uris {
		c.fetch(uri, http.StatusOK)
	}
}

func TestRefusalsAreNotChargedToTheCDN(t *testing.T) {
	c, _ := startFullCluster(t)
	r, uri := c.relays["edge-0"], c.listURIs(c.join("edge-0", "")[0])[0]
	listed, err := parseTarget(strings.TrimPrefix(uri, r.url))
	requireNoError(t, err)
	unlisted, now := listed, r.getInstant()
	unlisted.name.Sequence = 1
	var e exchange
	for range 10_000 {
		r.begin(&e, unlisted, false, now-cdnTimeout)
		r.answer(&e, now)
	}
	if answer := r.begin(&e, listed, false, now); answer.Status != http.StatusOK {
		t.Errorf("a listed segment got status %d", answer.Status)
	}
}

func TestPullNeedsTheSecretOfTheCDN(t *testing.T) {
	c := startCluster(t, "", secretRelayID)
	c.changeView(func(view *topology.View) { view.Policy.CDNURL = c.relays[secretRelayID].url })
	address := c.relays[secretRelayID].Overflow.FormatURL("shop", new(c.stream.GetStatus())) + listingName
	for secret, expected := range map[string]int{"": http.StatusUnauthorized, "other": http.StatusUnauthorized, testCDNSecret: http.StatusOK} {
		if status := c.fetchStatusFrom(1, http.MethodGet, address, http.Header{cdnSecretField: {secret}}); status != expected {
			t.Errorf("the secret %q got status %d, expected %d", secret, status, expected)
		}
	}
}

func TestManyAddressesCannotExhaustTheBudgetOfTheCDN(t *testing.T) {
	c, _ := startFullCluster(t)
	r, uri := c.relays["edge-0"], c.listURIs(c.join("edge-0", "")[1])[0]
	now, challenges := r.getInstant(), make(chan string)
	r.FetchStatus = func(address string) int {
		challenges <- address
		<-t.Context().Done()
		return 0
	}
	pull := func(host byte, address string) int {
		pulled, err := parseTarget(strings.TrimPrefix(address, r.url))
		requireNoError(t, err)
		pulled.peer = netip.AddrFrom4([4]byte{192, 0, 2, host})
		return r.begin(new(exchange), pulled, false, now).Status
	}
	const cdnHost, guessingHost = 254, 255
	for host := byte(0); pull(host, uri) == http.StatusOK; host++ {
		if host == cdnHost {
			t.Fatal("the pulls have no budget")
		}
	}
	challenge := <-challenges
	pull(guessingHost, challenge+"A")
	pull(cdnHost, challenge)
	if guessed, verified := pull(guessingHost, uri), pull(cdnHost, uri); guessed == http.StatusOK || verified != http.StatusOK {
		t.Errorf("a viewer got status %d and the CDN %d, expected 503 and 200", guessed, verified)
	}
}
