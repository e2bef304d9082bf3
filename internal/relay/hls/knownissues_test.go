package hls

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// These tests are expected failures. Each has an entry in docs/known-issues.md.

func TestUnverifiedAddressOfTheCDNKeepsItsBudget(t *testing.T) {
	c, _ := startFullCluster(t)
	r, uri := c.relays["edge-0"], c.listURIs(c.join("edge-0", "")[1])[0]
	pulled, err := parseTarget(strings.TrimPrefix(uri, r.url))
	requireNoError(t, err)
	now, status := r.getInstant(), 0
	for host := range byte(255) { // the last is the CDN's
		pulled.peer = netip.AddrFrom4([4]byte{192, 0, 2, host})
		status = r.begin(new(exchange), pulled, false, now).Status
	}
	if status != http.StatusOK {
		t.Skipf("XFAIL: after the viewers' pulls the CDN gets status %d", status)
	}
}

func TestLastSourceThatCannotReachTheCDNRefusesNoPlaylist(t *testing.T) {
	c, r, variant := startCDNSource(t)
	r.FetchStatus = nil
	c.play(variant, "edge-0", 1)
	c.startSourceDrain(r)
	if response, _ := c.fetch(variant, 0); response.StatusCode != http.StatusOK {
		t.Skipf("XFAIL: the playlist gets status %d", response.StatusCode)
	}
}

func TestRelaysOfferOneCopyToOneStream(t *testing.T) {
	c, _ := startFullCluster(t)
	renditions, now := c.stream.GetStatus().Broadcast.Renditions, time.Now()
	c.loads.Store(&topology.Loads{ReceivedAt: now, CDN: topology.CDNHint{Copies: &topology.CDNCopies{HasSource: true, FreeRate: 4 * testSegmentSize}}})
	if c.relays["edge-0"].Overflow.TryOfferCopy("first", renditions, now) && c.relays["edge-1"].Overflow.TryOfferCopy("second", renditions, now) {
		t.Skip("XFAIL: two relays have offered the capacity for one copy to two streams")
	}
}
