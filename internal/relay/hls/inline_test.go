package hls

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// joinInline returns the names and the bodies of what a join with query is answered with.
func (c *testCluster) joinInline(query string) (names, bodies []string) {
	c.t.Helper()
	r := c.relays["edge-0"]
	r.minInlineRoundTrip.Store(0)
	response, body := c.fetch(r.url+FormatEntryPath("shop")+"?inline=1"+query, http.StatusOK)
	if response.Header.Get("Content-Type") == PlaylistType {
		return nil, []string{body}
	}
	resources, err := playlist.ParseInline(body)
	requireNoError(c.t, err)
	for _, resource := range resources {
		names, bodies = append(names, resource.Name), append(bodies, resource.Body)
	}
	return names, bodies
}

func TestInlineResourcesEqualThoseThatThePlayerWouldRequest(t *testing.T) {
	c := startCluster(t, "h2", "edge-0", "edge-1")
	names, bodies := c.joinInline("&rendition=low")
	if expected := []string{entryName, "0/live.m3u8", "1.mp4", "4294967297.m4s"}; !slices.Equal(names, expected) {
		t.Fatalf("got %q, expected %q", names, expected)
	}
	_, variant, _ := strings.Cut(bodies[0], "\nhttps")
	directory, _, _ := strings.Cut("https"+variant, playlist.FileName)
	for index, name := range []string{playlist.FileName, names[2], names[3]} {
		if _, body := c.fetch(directory+name, http.StatusOK); body != bodies[index+1] {
			t.Errorf("%s has %d bytes, and %d other ones inline", name, len(body), len(bodies[index+1]))
		}
	}
}

func TestLowLatencyJoinGetsTheFirstPartOfTheLastSegment(t *testing.T) {
	c := startCluster(t, "h2", "edge-0")
	c.joinInline("&latency=low") // makes the relay pull parts
	_, whole := c.buildParts()
	c.stream.PublishParts(whole, 0)
	names, bodies := c.joinInline("&latency=low")
	fragments := buildFragments(104, 1)
	if len(names) != 4 || names[3] != "4294967300.0.m4s" || bodies[3] != fragments[:len(fragments)-lastPartSize] {
		t.Errorf("got %q", names)
	}
}

func TestInlineJoinWaitsOnlyBrieflyForAPlaylist(t *testing.T) {
	c := startEmptyCluster(t, "h2", "edge-0")
	if names, _ := c.joinInline(""); !slices.Equal(names, []string{entryName}) {
		t.Errorf("without a segment, got %q", names)
	}
}

func TestInlineJoinLeavesOutALargeSegment(t *testing.T) {
	c := startEmptyCluster(t, "h2", "edge-0")
	c.show = c.epoch + 1 // its first segment is listed at once
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	set := c.buildSet(true)
	set[1].Payload = append(set[1].Payload, make([]byte, maxInlineSize)...)
	c.stream.PublishParts(segment.NewSingleParts(set), 0)
	if names, _ := c.joinInline(""); !slices.Equal(names, []string{entryName, "1/live.m3u8", "1.mp4"}) {
		t.Errorf("got %q", names)
	}
}

func TestJoinWithoutHTTP2GetsOnlyAPlaylist(t *testing.T) {
	if names, _ := startCluster(t, "http/1.1", "edge-0").joinInline(""); names != nil {
		t.Errorf("got %q", names)
	}
}

func TestDistantSessionIsUpgradedOnlyOnceItRequestsAHigherVariant(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r := c.relays["edge-0"]
	c.allowUpgrades()
	issuedAt := time.Now().Add(-time.Minute)
	distant := claim{requested: 1, canFailOver: true, isDistant: true, issuedAt: issuedAt, clusterTime: issuedAt}
	name := sessionName{ticket: distant.signTicket(c.keys, "shop"), holders: formatNodeHash(&r.Self)}
	c.play(formatPlaylistURL(r.url, "shop", name, 0), "edge-0", 0)
	r.sweep(0)
	lowRate := r.getReport().ViewerRate
	if deficit := r.sessions[name.ticket].entry.Deficit; lowRate > 1.5*testSegmentSize || deficit != 0 {
		t.Errorf("on its lowest variant, the session reserves %.0f and asks for %.0f more", lowRate, deficit)
	}
	c.listURIs(formatPlaylistURL(r.url, "shop", name, 1))
	if r.sweep(0); r.getReport().ViewerRate < lowRate+testSegmentSize {
		t.Errorf("on its highest variant, the session reserves %.0f", r.getReport().ViewerRate)
	}
}

func TestFloodOfInlineJoinsHoldsLittle(t *testing.T) {
	c := startCluster(t, "h2", "edge-0")
	c.setBroadcast(0.08 * testLinkRate)
	c.publish(4)
	r := c.relays["edge-0"]
	r.minInlineRoundTrip.Store(0)
	c.joinInline("") // opens the connection
	for round := range 3 {
		var joins sync.WaitGroup
		for range 110 {
			joins.Go(func() {
				if response, err := c.client.Get(r.url + FormatEntryPath("shop") + "?inline=1"); err == nil {
					response.Body.Close()
				}
			})
		}
		joins.Wait()
		share := (r.getReport().ViewerRate + r.Admission.SumHolds(ledger.HoldOfflineViewers)) / testLinkRate
		if share == 0 || round > 0 && share > unusedShare+0.011 {
			t.Errorf("in round %d, joins that make no second request reserve %.2f of the link", round, share)
		}
		r.sweep(reservationTimeout + time.Second)
	}
}
