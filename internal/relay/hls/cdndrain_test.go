package hls

import (
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestCDNHandoffIsRepeatedOnlyIfAStallOverlappedIt(t *testing.T) {
	r := startCluster(t, "", "edge-0", "edge-1").relays["edge-0"]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	const refusedSince, stallEnd = time.Hour, time.Hour + 20*time.Second
	for stallDelay, hasOverlap := range map[time.Duration]bool{0: true, 2 * time.Second: true, 10 * time.Second: false} {
		current := &session{feed: &feed{}, cdn: &cdnPulls{}}
		r.maintainCDNDrain(current, refusedSince)
		current.cdn.drain.refusedSince = refusedSince
		for now := refusedSince + stallDelay; now < stallEnd+10*time.Second; now += sweepInterval {
			current.feed.stalledAt = min(now, stallEnd)
			r.maintainCDNDrain(current, now)
			expected := hasOverlap && now >= stallEnd+cdnHandoffTimeout
			if isReset := current.cdn.drain.refusedSince == 0; isReset != expected {
				t.Fatalf("stallDelay %v: after %v isReset is %t, expected %t", stallDelay, now-refusedSince, isReset, expected)
			}
		}
	}
}

func TestDrainingRelayRefusesNoPullWhileItProbesTheCDN(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	r := c.relays["edge-0"]
	c.changeView(func(view *topology.View) { view.Policy.CDNURL = r.url })
	c.fill("edge-1", -0.02*testLinkRate)
	variant := c.join("edge-1", "?pin=1")[1]
	c.play(variant, "edge-0", 1)
	addresses, statuses := make(chan string, 1), make(chan int)
	r.FetchStatus = func(address string) int {
		addresses <- address
		return <-statuses
	}
	c.changeView(func(view *topology.View) { view.Nodes["edge-0"].State = topology.StateDraining })
	r.sweep(0)
	address := <-addresses
	c.requireHint(address)
	statuses <- http.StatusBadGateway
	testutil.WaitUntil(t, "the probe is repeated", func() bool { r.sweep(0); return len(addresses) > 0 })
	c.publish(3)
	if c.play(variant, "edge-0", 1); r.Admission.Seal() {
		t.Fatal("the CDN's only source has sealed")
	}
	response, _ := c.fetch(c.formatAtOtherSource(address), http.StatusOK)
	if actual := response.Header.Get("Cache-Control"); actual != "no-store" {
		t.Errorf("the probe has Cache-Control %q, expected no-store", actual)
	}
	statuses <- response.StatusCode
	testutil.WaitUntil(t, "the relay seals", func() bool { r.sweep(0); return r.Admission.Seal() })
	c.requireHint(variant)
}
