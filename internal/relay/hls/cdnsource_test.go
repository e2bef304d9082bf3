package hls

import (
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// formatAtOtherSource returns address, which is at edge-0, at edge-1.
func (c *testCluster) formatAtOtherSource(address string) string {
	return strings.Replace(address, c.relays["edge-0"].url, c.relays["edge-1"].url, 1)
}

func TestEverySourceListsTheSameURIsForGStreamer(t *testing.T) {
	c, _ := startFullCluster(t)
	c.userAgent = "GStreamer"
	variant := c.join("edge-0", "")[1]
	c.listURIs(variant)
	c.setState(wire.StateExpired) // the other source then finds only the next epoch in the cache
	c.show, c.discontinuity, c.timelineStart = 1, 2, 4*time.Second
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	c.publish(4)
	first, second := c.listURIs(variant), c.listURIs(c.formatAtOtherSource(variant))
	if path.Base(first[len(first)-1]) != path.Base(second[len(second)-1]) {
		t.Errorf("the sources list %q and %q", first, second)
	}
}

func TestCDNServesOnlyPlaylistNamesThatAViewerWasGiven(t *testing.T) {
	c, _ := startFullCluster(t)
	variant := c.join("edge-0", "")[1]
	for _, change := range [][2]string{{"/1/", "/7/"}, {path.Base(variant), "live-1-0.m3u8"}, {"-0.m3u8", "-1.m3u8"}} {
		c.requireHint(strings.Replace(variant, change[0], change[1], 1))
	}
	c.show, c.names = 1, []string{"small", "large"}
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	c.publish(4)
	c.play(variant, "edge-0", 1)
	response, _ := c.fetch(c.formatAtOtherSource(variant), http.StatusTemporaryRedirect) // it has not seen the first ladder
	if actual := response.Header.Get("Cache-Control"); actual != listingCacheHeader {
		t.Errorf("the redirect has Cache-Control %q, expected %q", actual, listingCacheHeader)
	}
	location, err := response.Location()
	requireNoError(t, err)
	c.play(location.String(), "edge-1", 1)
}

func TestFirstCopyTakesNothingFromAdmittedViewers(t *testing.T) {
	c, _ := startFullCluster(t)
	c.show = 1
	c.setBroadcast(8*testSegmentSize, 8*0.12*testLinkRate)
	c.publish(4)
	r, variant := c.relays["edge-0"], c.join("edge-1", "")[1]
	r.Admission.Open(time.Now(), "other", ledger.Cost{Kind: ledger.KindViewer, Rate: ledger.FillShare*testLinkRate - r.Admission.GetReserved()})
	if c.requireHint(variant); r.Admission.GetReserved() > ledger.PaceShare*testLinkRate {
		t.Errorf("the relay has reserved %.0f of %.0f", r.Admission.GetReserved(), testLinkRate)
	}
	if c.stream.TakeDemand(time.Now(), live.Linger{Rendition: time.Minute}).Renditions[1].Active {
		t.Error("the refused rendition is pulled from upstream")
	}
}

func TestDrainingRelayServesTheCDNUntilItHasAnotherSource(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	r := c.relays["edge-0"]
	c.changeView(func(view *topology.View) { view.Policy.CDNURL = r.url })
	c.fill("edge-1", -0.02*testLinkRate)
	variant := c.join("edge-1", "?pin=1")[1]
	c.play(variant, "edge-0", 1)
	c.changeView(func(view *topology.View) { view.Nodes["edge-0"].State = topology.StateDraining })
	r.sweep(0)
	c.requireHint(variant)
	request, err := parseTarget(strings.TrimPrefix(variant, r.url))
	requireNoError(t, err)
	if answer := r.begin(new(exchange), request, false, r.getInstant()+4*time.Second); answer.Status != http.StatusOK || r.Admission.Seal() {
		t.Fatalf("the CDN's only source answers %d, or has sealed", answer.Status)
	}
	c.publish(3)
	uris := c.listURIs(c.formatAtOtherSource(variant))
	c.requireHint(strings.Replace(uris[len(uris)-1], c.relays["edge-1"].url, r.url, 1))
	if r.sweep(0); !r.Admission.Seal() {
		t.Error("the relay does not seal although the CDN has another source")
	}
}
