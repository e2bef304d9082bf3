package hls

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// beginRequest has relay id begin to answer a request for address.
func (c *testCluster) beginRequest(id, address string) *exchange {
	r, e := c.relays[id], new(exchange)
	request, err := parseTarget(strings.TrimPrefix(address, r.url))
	requireNoError(c.t, err)
	r.begin(e, request, false, r.getInstant())
	return e
}

func TestFailoverJustBeforeTheNextShowGetsTheLastSegments(t *testing.T) {
	for name, hasAskedEarlier := range map[string]bool{"asked between the shows": true, "asked in the next show": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", "edge-0", "edge-1")
			variant, lastNumber := c.join("edge-0", "?rendition=low")[1], c.number-1
			if c.setState(wire.StateEnded); hasAskedEarlier {
				c.beginRequest("edge-1", variant)
			}
			c.startNextShow()
			c.beginRequest("edge-1", variant)
			c.relays["edge-1"].advanceFeeds(endDelay)
			c.requireEpoch(variant, 1, true)
			uris := c.listURIs(variant)
			if _, body := c.fetch(uris[len(uris)-1], http.StatusOK); body != buildFragments(lastNumber, 0) {
				t.Errorf("the last segment is %.20q, expected number %d", body, lastNumber)
			}
			c.relays["edge-1"].sweep(sessionTimeout + time.Second)
			if feeds := c.relays["edge-1"].endedFeedsByStream; len(feeds) > 0 {
				t.Errorf("%d feeds remain after their sessions", len(feeds))
			}
		})
	}
}

type retryCounter int

func (r *retryCounter) Retry(time.Time) { *r++ }
func (r *retryCounter) Prefetch()       {}

// silentSocket is that of a client to which nothing is written.
type silentSocket struct{ delivery.Socket }

func (silentSocket) GetUnsentSize() int { return 0 }

func TestRequestThatWaitsForASegmentIsRedirectedOnceTheUpstreamIsLost(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	r := c.relays["edge-0"]
	uris := c.play(c.join("edge-0", "?rendition=low")[0], "edge-0", 0)
	e := c.beginRequest("edge-0", strings.Replace(uris[len(uris)-1], "4294967299", "4294967300", 1))
	worker, retryCount := delivery.NewWorker(r.limiter, time.Now), retryCounter(0)
	worker.Do(func() {
		_, x := worker.AddStream(silentSocket{}, netip.Addr{})
		e.session.feed.changes.Wait(x, &retryCount, time.Now().Add(time.Hour))
	})
	r.upstream.isLost.Store(true)
	r.Tick(false)
	worker.Step(time.Now())
	if answer := r.answer(e, e.receivedAt); retryCount == 0 || answer == nil || answer.Status != http.StatusTemporaryRedirect {
		t.Errorf("got %d retries and the answer %+v, expected a retry and a redirect", retryCount, answer)
	}
}
