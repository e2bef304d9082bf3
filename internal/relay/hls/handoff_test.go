package hls

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (c *testCluster) drain(id string) {
	c.changeView(func(view *topology.View) { view.Nodes[id].State = topology.StateDraining })
}

func TestPlayerLeavesCloudRelayBeforeItSeals(t *testing.T) {
	c := startCluster(t, "", "edge-0", "cloud-0", "cloud-1")
	c.userAgent = "Lavf/59.27.100"
	holder, cloud := c.relays["edge-0"], c.relays["cloud-0"]
	c.fill("edge-0", 0)
	variants := c.join("cloud-0", "")
	if len(variants) != 2 || !strings.HasPrefix(variants[1], holder.url) {
		t.Fatalf("got the variants %q, expected two at the owned relay", variants)
	}
	before := c.play(variants[1], "cloud-0", 1)
	if holder.sweep(0); cloud.getReport().Viewers != 1 || holder.getReport().Viewers != 0 {
		t.Fatal("the reservation is not at the cloud relay alone")
	}

	c.drain("cloud-0")
	for range 50 { // the full holder is never a target, and each draw may exceed the budget
		c.listURIs(variants[1])
	}
	c.publish(1)
	if after := c.play(variants[1], "cloud-1", 1); !slices.Equal(after[:len(before)], before) {
		t.Errorf("the listed URIs changed from %q to %q", before, after)
	}
	c.fetch(before[0], http.StatusOK)
	if cloud.sweep(reservationTimeout + time.Second); !cloud.Admission.HasClients() {
		t.Error("the cloud relay may seal while a playlist lists it")
	}
	if cloud.sweep(sessionTimeout + time.Second); cloud.Admission.HasClients() {
		t.Error("the cloud relay can never seal")
	}
}

func TestOverloadedRelayRedirectsSegments(t *testing.T) {
	c := startCluster(t, "", "edge-0", "cloud-0")
	cloud, variant := c.relays["cloud-0"], c.join("cloud-0", "")[1]
	uris := c.play(variant, "cloud-0", 1)
	release := c.fill("cloud-0", -0.6*testLinkRate)
	for _, move := range cloud.Admission.PlanMoves(time.Now(), false) {
		move.Session.Move(move.Handoff)
	}
	if cloud.getReport().Viewers != 0 {
		t.Fatal("the session was not moved")
	}
	response, _ := c.fetch(uris[0], http.StatusTemporaryRedirect)
	if c.fetch(response.Header.Get("Location"), http.StatusOK); c.relays["edge-0"].getReport().Viewers != 1 {
		t.Error("the target holds no reservation")
	}
	release()
	c.fetch(uris[0], http.StatusOK) // as after a failure of the target
}

func TestRedundantVariantTakesOverFromOwnedRelay(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	c.publish(6) // a full playlist has no leading gap
	first, variants := c.relays["edge-0"], c.join("edge-0", "")
	c.play(variants[1], "edge-0", 1)
	_, primary := c.fetch(variants[1], http.StatusOK)
	if _, redundant := c.fetch(variants[3], http.StatusOK); redundant != primary || c.relays["edge-1"].getReport().Viewers != 0 {
		t.Fatalf("the playlists differ, or a playlist reserved:\n%s\n%s", primary, redundant)
	}
	c.userAgent = "VLC/3.0.21 LibVLC/3.0.21"
	basic := c.join("edge-0", "")[1]
	c.play(basic, "edge-0", 1)

	c.drain("edge-0")
	first.sweep(0)
	c.stream.PublishParts(segment.NewSingleParts(c.buildSet(false)), 0)
	c.play(variants[1], "edge-0", 1) // a player that changed relays here would have no picture
	c.publish(1)
	c.fetch(variants[1], http.StatusGone)
	first.sweep(0)
	c.play(variants[3], "edge-1", 1)
	c.play(basic, "edge-0", 1)
	if first.getReport().Viewers != 1 || c.relays["edge-1"].getReport().Viewers != 1 {
		t.Error("each relay should have one of the viewers")
	}
}

func TestLoweredSessionIsUpgradedWithinItsPlaylist(t *testing.T) {
	for _, segmentRelayID := range []string{"edge-0", "cloud-0"} {
		t.Run(segmentRelayID, func(t *testing.T) {
			c := startCluster(t, "", "edge-0", "cloud-0")
			holder, variant := c.relays["edge-0"], c.joinEarlier("edge-0", segmentRelayID)
			c.play(variant, segmentRelayID, 0)
			if holder.sweep(0); holder.getReport().Deficit < testSegmentSize {
				t.Errorf("the demand for the upgrade is not in %+v", holder.getReport())
			}
			c.allowUpgrades()
			holder.sweep(0)
			c.publish(1)
			if c.play(variant, "edge-0", 1); holder.getReport().Deficit > 1 || holder.getReport().ViewerRate < 2*testSegmentSize {
				t.Errorf("after the upgrade, the report is %+v", holder.getReport())
			}
		})
	}
}

func TestUpgradeAddsNoRenditionAtAFullParent(t *testing.T) {
	for _, segmentRelayID := range []string{"edge-0", "cloud-0"} {
		t.Run(segmentRelayID, func(t *testing.T) {
			c := startCluster(t, "", "edge-0", "cloud-0")
			holder, variant := c.relays["edge-0"], c.joinEarlier("edge-0", segmentRelayID)
			c.play(variant, segmentRelayID, 0)
			holder.upstream.isParentFull.Store(true)
			c.allowUpgrades()
			holder.sweep(0)
			c.publish(1)
			c.play(variant, segmentRelayID, 0)
			holder.upstream.isParentFull.Store(false)
			holder.sweep(0)
			c.publish(1)
			c.play(variant, "edge-0", 1)
		})
	}
}

func TestFailoverKeepsTheRenditionOfALoweredSession(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1", "edge-2")
	variant := c.joinEarlier("edge-0", "edge-0")
	takeVariant := func(id string) string { return strings.Replace(variant, c.relays["edge-0"].url, c.relays[id].url, 1) }
	low := c.play(variant, "edge-0", 0)
	c.changeView(func(view *topology.View) { view.Nodes["edge-0"].Alive = false })
	c.play(takeVariant("edge-1"), "edge-1", 0)

	// A relay that has served its segments before the upgrade must not lower it afterwards.
	c.fetch(strings.Replace(low[len(low)-1], c.relays["edge-0"].url, c.relays["edge-2"].url, 1), http.StatusOK)
	c.allowUpgrades()
	c.play(takeVariant("edge-2"), "edge-2", 1)
}

func TestReservationOfAPlayerThatCancelsIsFreed(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	holder := c.relays["edge-0"]
	c.play(c.join("edge-0", "")[0], "edge-0", 0)
	holder.mutex.Lock()
	for _, current := range holder.sessions {
		holder.handleCancel(current, holder.getInstant())
	}
	holder.mutex.Unlock()
	if holder.sweep(2 * cancelTimeout); holder.Admission.GetReserved() != 0 {
		t.Errorf("the session still reserves %.0f", holder.Admission.GetReserved())
	}
}

func TestSteeringReplacesRelaysThatAreNotUsable(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1", "edge-2", "edge-3", "cloud-0")
	variants := c.join("edge-0", "?rendition=low")
	firstID := formatNodeHash(&c.relays["edge-0"].Self)
	getManifest := func() (manifest steeringManifest) {
		_, body := c.fetch(strings.TrimSuffix(variants[0], "0/live.m3u8")+steeringName+"?_HLS_pathway="+firstID, http.StatusOK)
		requireNoError(t, json.Unmarshal([]byte(body), &manifest))
		return manifest
	}
	if manifest := getManifest(); len(variants) != holderCount || manifest.Priority[0] != firstID || len(manifest.Priority) != holderCount || len(manifest.Clones) != 0 {
		t.Fatalf("got the variants %q and the manifest %+v", variants, manifest)
	}
	c.play(variants[0], "edge-0", 0)
	c.drain("edge-0")
	c.relays["edge-0"].sweep(0)
	c.play(variants[0], "edge-0", 0) // a steered player is given time
	manifest := getManifest()
	if manifest.Priority[holderCount] != firstID || len(manifest.Clones) != 1 || !strings.HasPrefix(manifest.ReloadURI, variants[1][:strings.Index(variants[1], streamPrefix)]) {
		t.Fatalf("during the drain, got %+v", manifest)
	}
	if uri := manifest.Clones[0].Replacement.URIsByVariant["0"]; len(c.listURIs(uri)) == 0 || strings.HasPrefix(uri, c.relays["cloud-0"].url) {
		t.Errorf("the clone is at %s", uri)
	}
}

func TestSteeringVouchesOnlyForASession(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1", "edge-2", "edge-3")
	variant := c.join("edge-0", "?rendition=low")[1]
	c.keys.MergeVoucherKeys(auth.TicketKeys{VoucherKeys: map[string][]byte{"edge-0": []byte("a voucher key")}})
	steeringURL := strings.TrimSuffix(variant, "0/live.m3u8") + steeringName
	hasVoucher := func() bool {
		var manifest steeringManifest
		_, body := c.fetch(steeringURL, http.StatusOK)
		requireNoError(t, json.Unmarshal([]byte(body), &manifest))
		_, voucher := FindTicket(manifest.ReloadURI[strings.Index(manifest.ReloadURI, streamPrefix):])
		return voucher != ""
	}
	if hasVoucher() {
		t.Error("a relay without the session issued a voucher")
	}
	if c.listURIs(variant); !hasVoucher() {
		t.Error("a relay with the session issued no voucher")
	}
}

func TestBroadcasterCannotWriteIntoMultivariantPlaylist(t *testing.T) {
	renditions := []segment.Rendition{{Bitrate: 1, Codecs: "a\",X=\"\n#EXT-X-ENDLIST\na"}, {Bitrate: 2, Codecs: "avc1.64001f,mp4a.40.2"}}
	m := multivariant{renditions: renditions, pathways: []pathway{newSessionPathway("", "", "shop", sessionName{})}}
	if text := string(m.render()); strings.Count(text, "CODECS=") != 1 || strings.Contains(text, "ENDLIST") {
		t.Errorf("got\n%s", text)
	}
}

func TestSessionMovesAfterTheTicketKeyIsReplaced(t *testing.T) {
	c := startCluster(t, "", "edge-0", "cloud-0", "cloud-1")
	c.userAgent = "Lavf/59.27.100"
	c.fill("edge-0", 0)
	variant := c.join("cloud-0", "")[1]
	before := c.play(variant, "cloud-0", 1)

	c.keys.SetTicketKeys(auth.TicketKeys{Generation: 1, Secrets: [][]byte{[]byte("the key after a revocation")}})
	c.publish(1)
	c.play(variant, "cloud-0", 1)
	c.fetch(strings.Replace(before[0], c.relays["cloud-0"].url, c.relays["cloud-1"].url, 1), http.StatusUnauthorized)
	c.drain("cloud-0")
	for range 50 { // the full holder is never a target, and each draw may exceed the budget
		c.listURIs(variant)
	}
	c.publish(1)
	c.play(variant, "cloud-1", 1)
}

func TestCapacityOfASilentPlayerIsWithheldFromNewcomers(t *testing.T) {
	for name, hasCancelled := range map[string]bool{"silent": false, "cancelled": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", "edge-0")
			r := c.relays["edge-0"]
			before := r.Admission.GetFree(ledger.PriorityNewcomer)
			c.play(c.join("edge-0", "")[1], "edge-0", 1)
			r.mutex.Lock()
			if hasCancelled {
				r.handleCancel(r.ordered[0], r.getInstant())
			}
			r.mutex.Unlock()
			r.sweep(reservationTimeout + time.Second)
			if withheld := before - r.Admission.GetFree(ledger.PriorityNewcomer); withheld > testSegmentSize == hasCancelled {
				t.Errorf("%.0f bytes/s are withheld", withheld)
			}
		})
	}
}

func TestNewcomerAtAnotherRelayIsListedNoExpiredSegmentOfTheEarlierEpoch(t *testing.T) {
	c := startCluster(t, "", "edge-0", "cloud-0")
	c.userAgent = "Lavf/59.27.100"
	holder := c.relays["edge-0"]
	c.play(c.join("edge-0", "")[1], "edge-0", 1)
	c.show, c.discontinuity = 1, c.discontinuity+1
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	c.publish(1)
	request, err := parseTarget(strings.TrimPrefix(c.join("cloud-0", "")[1], holder.url))
	requireNoError(t, err)
	var e exchange
	now := holder.getInstant() + timing.Retention
	if answer := holder.begin(&e, request, false, now); answer != nil {
		t.Fatalf("got status %d and\n%s\nexpected the request to wait", answer.Status, answer.Body)
	}
	c.publish(2)
	if answer := holder.answer(&e, now); answer == nil || answer.Status != http.StatusOK {
		t.Errorf("got %+v after three segments of the new epoch, expected a playlist", answer)
	}
}
