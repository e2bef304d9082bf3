package hls

import (
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestNewcomerIsQueuedUnlessTheCDNsSourcesCanCopyItsStream(t *testing.T) {
	const lowRate = 1.5 * testSegmentSize
	for name, test := range map[string]struct {
		copies       *topology.CDNCopies
		rendition    string
		isOverflowed bool
	}{
		"no hint":         {nil, "high", true},
		"no known source": {&topology.CDNCopies{}, "high", true},
		"copied":          {&topology.CDNCopies{HasSource: true, Streams: []uint32{topology.HashCDNStream("shop")}}, "high", true},
		"fits":            {&topology.CDNCopies{HasSource: true, FreeRate: lowRate}, "low", true},
		"does not fit":    {&topology.CDNCopies{HasSource: true, FreeRate: lowRate}, "high", false},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startFullCluster(t)
			r := c.relays["edge-1"]
			c.loads.Store(&topology.Loads{ReceivedAt: time.Now().Add(time.Hour), CDN: topology.CDNHint{Copies: test.copies}})
			var refusal wire.Refusal
			c.fetchJSON(r.url+"/v1/streams/shop/live?pin=1&cdn=1&rendition="+test.rendition, http.StatusServiceUnavailable, &refusal)
			if isQueued := r.getReport().QueuedViewers == 1; (refusal.CDN != "") != test.isOverflowed || isQueued == test.isOverflowed {
				t.Errorf("got %+v, and isQueued is %t", refusal, isQueued)
			}
		})
	}
}

func TestOfferedCopyIsNotOfferedToAnotherStream(t *testing.T) {
	c, _ := startFullCluster(t)
	table, renditions, now := c.relays["edge-1"].Overflow, c.stream.GetStatus().Broadcast.Renditions, time.Now()
	copies := &topology.CDNCopies{HasSource: true, FreeRate: 4 * testSegmentSize}
	c.loads.Store(&topology.Loads{ReceivedAt: now.Add(time.Hour), CDN: topology.CDNHint{Copies: copies}})
	for _, stream := range []string{"first", "second", "first"} {
		if actual := table.TryOfferCopy(stream, renditions, now); actual != (stream == "first") {
			t.Errorf("stream %q got %t", stream, actual)
		}
	}
	if !table.TryOfferCopy("second", renditions, now.Add(time.Minute)) {
		t.Error("an offer that led to no pull has not expired")
	}
}

func TestSourceReportsTheStreamsThatItCopies(t *testing.T) {
	c, _ := startFullCluster(t)
	c.play(c.join("edge-1", "")[1], "edge-0", 1)
	for id, isSource := range map[string]bool{"edge-0": true, "edge-1": false} {
		var report topology.Report
		c.relays[id].sweep(0)
		c.relays[id].FillReport(&report)
		if copies := report.CDN.Copies; copies.HasSource != isSource || copies.HasStream(topology.HashCDNStream("shop")) != isSource || copies.FreeRate <= 0 {
			t.Errorf("%s reports %+v", id, copies)
		}
	}
}

func TestResumesLeaveCapacityForACopyThatTheCDNPullsElsewhere(t *testing.T) {
	c, _ := startFullCluster(t)
	c.setBroadcast(8*testSegmentSize, 8*0.12*testLinkRate)
	c.publish(4)
	source, next := c.relays["edge-0"], c.relays["edge-1"]
	variant := c.join("edge-1", "")[1]
	c.play(variant, "edge-0", 1)
	var report topology.Report
	source.sweep(0)
	source.FillReport(&report)
	c.loads.Store(&topology.Loads{ReceivedAt: time.Now().Add(time.Hour), CDN: topology.CDNHint{Copies: report.CDN.Copies}})
	next.sweep(0)
	resumed := next.Admission.Open(time.Now(), "other", ledger.Cost{Kind: ledger.KindViewer})
	for cost := resumed.Cost; next.Admission.TryChange(time.Now(), resumed, cost, ledger.PriorityResume); {
		cost.Rate += 0.001 * testLinkRate
	}
	if resumed.Rate == 0 {
		t.Fatal("no resume fits")
	}
	c.fetch(c.formatAtOtherSource(variant), http.StatusOK)
}
