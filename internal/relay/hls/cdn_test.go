package hls

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// startFullCluster returns two full relays, the first of which also stands for the CDN.
func startFullCluster(t *testing.T) (c *testCluster, release func()) {
	c = startCluster(t, "", "edge-0", "edge-1")
	c.changeView(func(view *topology.View) { view.Policy.CDNURL = c.relays["edge-0"].url })
	c.fill("edge-0", -0.02*testLinkRate)
	return c, c.fill("edge-1", -0.02*testLinkRate)
}

func (c *testCluster) fetchJSON(address string, expectedStatus int, document any) {
	c.t.Helper()
	_, body := c.fetch(address, expectedStatus)
	requireNoError(c.t, json.Unmarshal([]byte(body), document))
}

func (r *testRelay) getCDNReport() topology.CDNReport {
	var report topology.Report
	r.Overflow.FillReport(&report)
	return *report.CDN
}

func TestOverflowViewersHoldNothingAndShareCacheableURLs(t *testing.T) {
	c, _ := startFullCluster(t)
	puller, other := c.relays["edge-0"], c.relays["edge-1"]
	before := other.getReport()
	variants := c.join("edge-1", "?latency=low")
	for range 9 {
		if another := c.join("edge-1", ""); !slices.Equal(another[:2], variants[:2]) {
			t.Fatalf("two viewers got %q and %q", variants, another)
		}
	}
	after, estimate := other.getReport(), other.getCDNReport()
	if other.countSessions() != 0 || after.ViewerRate != before.ViewerRate || after.QueuedViewers != 0 {
		t.Errorf("the joins left %d sessions and the report %+v", other.countSessions(), after)
	}
	if estimate.Viewers != 10 || estimate.Rate < 10*2*testSegmentSize {
		t.Errorf("the estimate of 10 viewers is %+v", estimate)
	}
	c.publish(1)
	uris := c.play(variants[1], "edge-0", 1)
	for _, address := range []string{variants[1], uris[0]} {
		response, body := c.fetch(address, http.StatusOK)
		_, otherBody := c.fetch(strings.Replace(address, puller.url, other.url, 1), http.StatusOK)
		if !strings.HasPrefix(response.Header.Get("Cache-Control"), "public") || body != otherBody {
			t.Errorf("%s has the headers %v, or differs between relays", address, response.Header)
		}
	}
	reserved := puller.getReport().ViewerRate
	for range 15 { // as many caches would
		c.fetch(uris[0], http.StatusOK)
	}
	if puller.sweep(time.Second); puller.getReport().ViewerRate <= reserved || puller.getReport().Viewers != 0 {
		t.Errorf("the reservation of %.0f does not follow the pulls: %+v", reserved, puller.getReport())
	}
}

func TestFirstCopyIsServedWithoutAnyReserve(t *testing.T) {
	c, _ := startFullCluster(t)
	variant := c.join("edge-1", "")[1]
	c.fill("edge-0", -0.5*testLinkRate)
	if report := c.relays["edge-0"].getReport(); report.ReserveFree > 0 {
		t.Fatalf("the relay has a reserve: %+v", report)
	}
	c.play(variant, "edge-0", 1)
}

func TestChromiumsSharedPlaylistHasAKeyframeWhereItStarts(t *testing.T) {
	c, _ := startFullCluster(t)
	suffix := fmt.Sprintf("-%d.m3u8", playlist.QuirkStartsBlindly)
	variant := strings.Replace(c.join("edge-0", "")[0], "-0.m3u8", suffix, 1)
	for _, kind := range ".K.K...K.." {
		c.stream.PublishParts(segment.NewSingleParts(c.buildSet(kind == 'K')), 0)
		_, text := c.fetch(variant, http.StatusOK)
		tags := regexp.MustCompile(`(#D\n)?#EXTINF`).FindAllString(text, -1)
		if strings.HasPrefix(tags[len(tags)-playlist.StartCount], "#D") {
			t.Fatalf("got\n%s", text)
		}
	}
}

func TestCDNRefusesWhatWouldBypassItsCache(t *testing.T) {
	c, _ := startFullCluster(t)
	variant := c.join("edge-0", "")[1]
	uri := c.listURIs(variant)[0]
	directory, name := uri[:strings.LastIndex(uri, "/")+1], uri[strings.LastIndex(uri, "/")+1:]
	for address, expectedStatus := range map[string]int{
		uri + "?CMCD=sf%3Dh": http.StatusOK, variant + "?_HLS_msn=200": http.StatusOK,
		strings.Replace(uri, "/1/", "/01/", 1):                 http.StatusBadRequest,
		strings.Replace(variant, "live-", "live-0", 1):         http.StatusBadRequest,
		strings.Replace(uri, "/1/", ".a/1/", 1):                http.StatusUnauthorized,
		strings.Replace(uri, "shop", "other", 1):               http.StatusUnauthorized,
		strings.Replace(uri, "/cdn/", "/"+sessionDirectory, 1): http.StatusUnauthorized,
		directory + "t-5_" + name:                              http.StatusServiceUnavailable,
		directory + strings.Replace(name, ".m4s", ".0.m4s", 1): http.StatusServiceUnavailable,
	} {
		c.fetch(address, expectedStatus)
	}
}

func TestCDNURLIsValidForOneShow(t *testing.T) {
	c, _ := startFullCluster(t)
	variant := c.join("edge-0", "")[1]
	setShow := func(show uint32) {
		status := c.stream.GetStatus()
		c.epoch, c.index = c.epoch+1, 0
		status.Broadcast.Epoch, status.Show = c.epoch, show
		c.stream.SetStatus(status)
		c.publish(4)
	}
	c.play(variant, "edge-0", 1)
	setShow(1)
	uris := c.play(variant, "edge-0", 1)
	setShow(3)
	later := c.play(c.join("edge-0", "")[1], "edge-0", 1)
	last := later[len(later)-1]
	edited := uris[0][:strings.LastIndex(uris[0], "/")] + last[strings.LastIndex(last, "/"):]
	elsewhere := strings.Replace(edited, c.relays["edge-0"].url, c.relays["edge-1"].url, 1)
	for _, address := range []string{variant, edited, elsewhere} {
		c.fetch(address, http.StatusGone)
	}
	// A holder of the previous release lists segments under tickets that name no show.
	statusByAge := map[time.Duration]int{time.Minute: http.StatusOK, time.Hour: http.StatusUnauthorized}
	for age, expectedStatus := range statusByAge {
		ticket := c.keys.SignTicket(auth.Ticket{Kind: auth.TicketCDN, NotBefore: time.Now().Add(-age)}, "shop")
		c.fetch(regexp.MustCompile(`/cdn/[^/]+`).ReplaceAllString(last, "/cdn/"+ticket), expectedStatus)
	}
}

func TestSteeredViewerReturnsOnlyToFreeCapacity(t *testing.T) {
	c, release := startFullCluster(t)
	holder := c.relays["edge-1"]
	_, text := c.fetch(holder.url+FormatEntryPath("shop"), http.StatusOK)
	variants := uriPattern.FindAllString(text, -1)
	steeringURL := regexp.MustCompile(`SERVER-URI="([^"]+)`).FindStringSubmatch(text)[1]
	directoryURL := steeringURL[:strings.LastIndex(steeringURL, "/")+1]
	returnedURL := directoryURL + formatCohortName(returnedCohort)
	countReturning := func(share float64) (count int) {
		c.loads.Store(&topology.Loads{ReceivedAt: time.Now(), CDN: topology.CDNHint{ReturnShare: share}})
		for cohort := range cohortCount {
			var manifest steeringManifest
			address := directoryURL + formatCohortName(cohort)
			c.fetchJSON(address+"?_HLS_pathway=cdn&_HLS_throughput=1", http.StatusOK, &manifest)
			if manifest.Priority[0] == relayPathwayID && manifest.ReloadURI == returnedURL {
				count++
			}
		}
		return count
	}
	if none, all := countReturning(0), countReturning(1); none != 0 || all != cohortCount {
		t.Errorf("%d cohorts return to a full cluster, and %d to an empty one", none, all)
	}
	c.publish(1) // a join needs a segment below timing.MaxFirstSegmentAge
	c.play(variants[1], "edge-0", 1)
	if c.fetch(variants[3], http.StatusGone); holder.countSessions() != 0 || holder.getReport().QueuedViewers != 0 {
		t.Errorf("a refused return left %d sessions and the report %+v", holder.countSessions(), holder.getReport())
	}
	release()
	c.publish(1)
	if c.play(variants[3], "edge-1", 1); holder.getReport().Viewers != 1 {
		t.Errorf("after the return, the report is %+v", holder.getReport())
	}
	holder.Overflow.Tick(time.Now().Add(-time.Minute))
	if holder.Overflow.Tick(time.Now()); holder.getCDNReport().Viewers != 0 {
		t.Errorf("after a minute with capacity, the estimate is %+v", holder.getCDNReport())
	}
}

func TestNativeViewerOverflowsOnlyIfItAsks(t *testing.T) {
	c, _ := startFullCluster(t)
	r := c.relays["edge-1"]
	var refusal, plain wire.Refusal
	c.fetchJSON(r.url+"/v1/streams/shop/live?pin=1&cdn=return", http.StatusServiceUnavailable, &refusal)
	c.fetchJSON(r.url+"/v1/streams/shop/live?pin=1&cdn=1", http.StatusServiceUnavailable, &refusal)
	c.fetchJSON(r.url+"/v1/streams/shop/live?pin=1", http.StatusServiceUnavailable, &plain)
	if plain.CDN != "" || r.getReport().QueuedViewers != 1 || r.getCDNReport().Viewers != 1 {
		t.Fatalf("got the refusal %+v, the report %+v and the estimate %+v", plain, r.getReport(), r.getCDNReport())
	}
	var document listing
	c.fetchJSON(refusal.CDN+listingName, http.StatusOK, &document)
	segments := document.Broadcasts[0].Segments
	_, payload := c.fetch(fmt.Sprintf("%s1/w-%d.m4s", refusal.CDN, segments[len(segments)-1].Sequence), http.StatusOK)
	isWhole := payload[4:8] == "ftyp" && strings.HasSuffix(payload, buildFragments(c.number-1, 1))
	if document.State != "live" || !isWhole {
		t.Errorf("got the listing %+v and the payload %.40q", document, payload)
	}
	c.stream.SetStatus(wire.Status{State: wire.StateEnded, Broadcast: c.stream.GetStatus().Broadcast})
	puller := c.relays["edge-0"]
	puller.tick(puller.getInstant()+endDelay, false)
	r.sweep(0)
	c.fetchJSON(refusal.CDN+listingName, http.StatusOK, &document)
	if document.State != "ended" || r.getCDNReport().Viewers != 0 {
		t.Errorf("after the show, got the listing %+v and the estimate %+v", document, r.getCDNReport())
	}
}

func TestRelayThatWasFrozenListsNoFillerForTheCDN(t *testing.T) {
	c, _ := startFullCluster(t)
	r, variant := c.relays["edge-0"], c.join("edge-0", "")[1]
	c.play(variant, "edge-0", 1)
	r.tickedAt.Store(int64(r.getInstant() - 10*time.Second))
	c.fetch(variant, http.StatusServiceUnavailable)
	if r.tick(r.getInstant(), false); r.countSessions() != 0 {
		t.Error("the relay kept the feed that it had before the freeze")
	}
}

func TestSessionIsListedAgainUpToARendition(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	address := strings.TrimSuffix(c.join("edge-0", "")[0], "0/live.m3u8") + entryName + "?rendition="
	for name, expectedCount := range map[string]int{"low": 1, "high": 2, "unknown": 2} {
		if variants := c.listURIs(address + name); len(variants) != expectedCount {
			t.Errorf("rendition %q gives %q, expected %d variants", name, variants, expectedCount)
		}
	}
}

func TestSessionGainsVariantsThatAreAddedBelowIt(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	variant := c.join("edge-0", "?rendition=low")[0]
	c.play(variant, "edge-0", 0)
	c.names = []string{"lowest", "low", "high"}
	c.setBroadcast(2*testSegmentSize, 8*testSegmentSize, 16*testSegmentSize)
	c.publish(1)
	c.play(variant, "edge-0", 1)
	if _, text := c.fetch(variant, http.StatusOK); !strings.Contains(text, "#VOKALO-MORE-VARIANTS\n") {
		t.Fatalf("got\n%s", text)
	}
	variants := c.listURIs(strings.TrimSuffix(variant, "0/live.m3u8") + entryName)
	if len(variants) != 4 {
		t.Fatalf("got %q, expected two variants on two pathways", variants)
	}
	c.play(variants[0], "edge-0", 0)
	if c.play(variants[1], "edge-0", 1); c.relays["edge-0"].getReport().Viewers != 1 {
		t.Errorf("the session has the report %+v", c.relays["edge-0"].getReport())
	}
}

func TestReturnThatBeginsWithASegmentIsCounted(t *testing.T) {
	c, release := startFullCluster(t)
	variants := c.join("edge-1", "")
	uris := c.listURIs(variants[1])
	release()
	c.fetch(strings.TrimSuffix(variants[3], playlist.FileName)+path.Base(uris[len(uris)-1]), http.StatusOK)
	for range 2 {
		c.publish(1)
		c.play(variants[3], "edge-1", 1)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(c.relays["edge-1"].metrics.upgrades)
	families, err := registry.Gather()
	requireNoError(t, err)
	if count := families[0].GetMetric()[0].GetCounter().GetValue(); count != 1 {
		t.Errorf("%.0f returns are counted, expected 1", count)
	}
}
