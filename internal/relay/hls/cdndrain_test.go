package hls

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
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
	c, r, variant := startCDNSource(t)
	c.play(variant, "edge-0", 1)
	addresses, statuses := make(chan string, 1), make(chan int)
	r.FetchStatus = func(address string) int {
		addresses <- address
		return <-statuses
	}
	c.startSourceDrain(r)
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

// startCDNSource returns edge-0, from which the CDN pulls variant. Its probes of the CDN find no other source.
func startCDNSource(t *testing.T) (c *testCluster, r *testRelay, variant string) {
	c = startCluster(t, "", "edge-0", "edge-1")
	r = c.relays["edge-0"]
	r.FetchStatus = func(string) int { return http.StatusBadGateway }
	c.changeView(func(view *topology.View) { view.Policy.CDNURL = r.url })
	c.fill("edge-1", -0.02*testLinkRate)
	return c, r, c.join("edge-1", "?pin=1")[1]
}

func (c *testCluster) startSourceDrain(r *testRelay) {
	c.changeView(func(view *topology.View) { view.Nodes[r.Self.ID].State = topology.StateDraining })
	r.sweep(0)
}

func TestDrainingLastSourceServesTheCDNAfterAPause(t *testing.T) {
	c, r, variant := startCDNSource(t)
	c.play(variant, "edge-0", 1)
	c.startSourceDrain(r)
	r.tickedAt.Store(int64(r.getInstant() - 2*time.Second))
	if r.Tick(true); r.Admission.Seal() {
		t.Fatal("the CDN's only source has sealed after the pause")
	}
	r.tickedAt.Store(0) // the test sends no further tick
	c.play(variant, "edge-0", 1)
	if r.sweep(sessionTimeout + time.Second); !r.Admission.Seal() {
		t.Error("the relay does not seal after the CDN's last pull")
	}
}

func TestRelayThatAnsweredAProbeServesTheCDNInItsOwnDrain(t *testing.T) {
	c, r, variant := startCDNSource(t)
	c.fetch(variant[:strings.LastIndexByte(variant, '/')+1]+probeName, http.StatusOK)
	if c.startSourceDrain(r); r.Admission.Seal() {
		t.Fatal("the relay has sealed before the CDN's first pull")
	}
	c.play(variant, "edge-0", 1)
}

func TestRequestForALaterSegmentIsNoProofOfAnotherSource(t *testing.T) {
	c, r, variant := startCDNSource(t)
	uris := c.play(variant, "edge-0", 1)
	c.startSourceDrain(r)
	c.requireHint(uris[0][:strings.LastIndexByte(uris[0], '/')+1] + "9999999999.m4s")
	c.play(variant, "edge-0", 1)
}

func TestDrainingSourceServesUntilAnotherHasEveryRendition(t *testing.T) {
	c, r, variant := startCDNSource(t)
	lowVariant := c.join("edge-1", "?pin=1")[0]
	c.play(variant, "edge-0", 1)
	c.play(lowVariant, "edge-0", 0)
	var highCount atomic.Int64
	r.FetchStatus = func(address string) int {
		if strings.HasSuffix(address, "/0/"+probeName) {
			return http.StatusBadGateway
		}
		highCount.Add(1)
		return http.StatusOK
	}
	c.startSourceDrain(r)
	testutil.WaitUntil(t, "the probe is repeated", func() bool { r.sweep(0); return highCount.Load() > 1 })
	c.play(lowVariant, "edge-0", 0)
}

func TestLaterPullOfOneRenditionIsNoProofForAnother(t *testing.T) {
	for name, hasBoth := range map[string]bool{"one": false, "both": true} {
		t.Run(name, func(t *testing.T) {
			c, r, variant := startCDNSource(t)
			lowVariant := c.join("edge-1", "?pin=1")[0]
			c.play(variant, "edge-0", 1)
			c.play(lowVariant, "edge-0", 0)
			r.FetchStatus = nil
			c.startSourceDrain(r)
			current := r.findCDNSession()
			pullLater := func(rendition int, now instant) bool {
				e := &exchange{session: current}
				e.kind, e.variantIndex, e.name.Sequence = resourceMedia, rendition, 9999999999
				return r.isHandingOffCDN(e, now)
			}
			now := r.getInstant()
			if pullLater(1, now) {
				t.Fatal("the relay refuses segments while only rendition 1 has another source")
			}
			if hasBoth {
				if !pullLater(0, now) {
					t.Error("the relay serves on although both renditions have another source")
				}
				return
			}
			// Rendition 0 loses its viewers, so the handoff is tried again.
			now += 3 * cdnHandoffTimeout
			pullLater(1, now)
			r.mutex.Lock()
			r.maintainCDNDrain(current, now)
			r.mutex.Unlock()
			if !pullLater(1, now) {
				t.Error("the relay serves on although its only pulled rendition has another source")
			}
		})
	}
}

func TestDrainingSourceServesAgainAfterTheOtherFails(t *testing.T) {
	c, r, variant := startCDNSource(t)
	c.play(variant, "edge-0", 1)
	var status atomic.Int64
	status.Store(http.StatusOK)
	r.FetchStatus = func(string) int { return int(status.Load()) }
	c.startSourceDrain(r)
	current := r.findCDNSession()
	testutil.WaitUntil(t, "the handoff", func() bool { return !current.isOnlySource(r.getInstant()) })
	c.requireHint(variant)
	status.Store(http.StatusBadGateway)
	testutil.WaitUntil(t, "the relay is the only source", func() bool { r.sweep(0); return current.isOnlySource(r.getInstant()) })
	c.play(variant, "edge-0", 1)
}

func (r *testRelay) findCDNSession() *session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sessions := r.listSessions()
	return sessions[slices.IndexFunc(sessions, func(s *session) bool { return s.cdn != nil })]
}

func TestDrainingSourceProbesOnAfterTheCDNWasUnreachable(t *testing.T) {
	c, r, variant := startCDNSource(t)
	c.play(variant, "edge-0", 1)
	var probeCount atomic.Int64
	r.FetchStatus = func(string) int {
		switch probeCount.Add(1) {
		case 1:
			return http.StatusOK
		case 2:
			return 0
		}
		return http.StatusBadGateway
	}
	c.startSourceDrain(r)
	current := r.findCDNSession()
	testutil.WaitUntil(t, "the relay is the only source again", func() bool {
		r.sweep(0)
		return probeCount.Load() > 2 && current.isOnlySource(r.getInstant())
	})
	c.play(variant, "edge-0", 1)
}
