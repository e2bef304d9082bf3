package hls

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestRenditionListsOnlyItsOwnSegments(t *testing.T) {
	const start = time.Hour
	v := newStore(start)
	var items []*playlist.Item
	for sequence := range segment.Sequence(3) {
		name := playlist.Name{Sequence: sequence}
		items = append(items, &playlist.Item{Name: name, Ladder: playlist.Ladder{0}, EndedAt: start, ArrivedAt: start})
	}
	insertSegment := func(sequence segment.Sequence, now instant) {
		added := &stored{arrivedAt: now}
		added.prefix.Sequence, added.prefix.IsComplete = sequence, true
		v.insert(added)
	}
	requireInventory := func(now instant, expected inventory) {
		t.Helper()
		if actual := v.takeInventory(items, 0, now); actual != expected {
			t.Fatalf("after %v the inventory is %+v, expected %+v", now-start, actual, expected)
		}
	}
	insertSegment(0, start)
	requireInventory(start+timing.Retention, inventory{awaited: 0b110})
	requireInventory(start+timing.Retention+1, inventory{missing: 0b110})
	insertSegment(2, start)
	requireInventory(start+timing.HoleTimeout, inventory{awaited: 0b010})
	requireInventory(start+timing.HoleTimeout+1, inventory{missing: 0b010})
	insertSegment(1, start+time.Second) // a listed gap never changes
	requireInventory(start+time.Second, inventory{missing: 0b010})
}

func TestRequestForASegmentThatALaterOneHasPassedWaitsOnlyForTheHole(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r, uris := c.relays["edge-0"], c.play(c.join("edge-0", "?rendition=low")[0], "edge-0", 0)
	request, err := parseTarget(strings.TrimPrefix(uris[len(uris)-1], r.url))
	requireNoError(t, err)
	request.name.Sequence++
	c.publishRenditions(1, 1, 2)
	c.publish(1)
	var e exchange
	answer := r.begin(&e, request, false, r.getInstant()+timing.HoleTimeout)
	if answer == nil || answer.Status != http.StatusServiceUnavailable {
		t.Errorf("got %+v after timing.HoleTimeout, expected status 503", answer)
	}
}

func (c *testCluster) requireHint(address string) {
	c.t.Helper()
	if response, _ := c.fetch(address, http.StatusServiceUnavailable); response.Header.Get("Retry-After") == "" {
		c.t.Errorf("%s is refused without Retry-After", address)
	}
}

func TestPlayerOfAShedStreamIsRefusedWithAHint(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	holder, variants := c.relays["edge-0"], c.join("edge-0", "?rendition=low")
	c.play(variants[0], "edge-0", 0)
	holder.upstream.isShort.Store(true)
	c.relays["edge-1"].upstream.isShort.Store(true)
	holder.tick(holder.getInstant()+stallTimeout, false)
	c.requireHint(variants[0])
	c.requireHint(variants[1])
	c.relays["edge-1"].upstream.isShort.Store(false)
	c.play(variants[1], "edge-1", 0)
}

func TestLostUpstreamDoesNotEndAVariant(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	holder, variants := c.relays["edge-0"], c.join("edge-0", "?rendition=low")
	c.play(variants[0], "edge-0", 0)
	holder.upstream.isLost.Store(true)
	holder.Tick(false)
	c.requireHint(variants[0])
}

func TestSealedRelayContinuesNoSession(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	variants := c.join("edge-0", "?rendition=low")
	c.relays["edge-1"].Admission.Seal()
	c.requireHint(variants[1])
}

func TestFailoverAfterAnUpgradeListsNoPartsOfABegunSegment(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	issuedAt := time.Now().Add(-time.Minute)
	formatURL := func(granted int) string {
		held := claim{granted: granted, requested: 1, hasParts: true, issuedAt: issuedAt}
		return formatPlaylistURL(c.relays["edge-0"].url, "shop", sessionName{ticket: held.signTicket(c.keys, "shop")}, 1)
	}
	listsParts := func(granted int) bool {
		name := playlist.Name{Kind: playlist.KindPart, Sequence: segment.NewSequence(c.epoch, c.index-1)}
		_, text := c.fetch(formatURL(granted), http.StatusOK)
		return strings.Contains(text, string(name.Append(nil))+`",INDEPENDENT`)
	}
	c.fetch(formatURL(1), http.StatusOK)
	c.allowUpgrades()
	for index := range 2 {
		first, whole := c.buildParts()
		c.stream.PublishParts(first, 0)
		if !listsParts(1) || listsParts(0) != (index > 0) {
			t.Errorf("segment %d has parts: %t if it was never lowered, else %t", index, listsParts(1), listsParts(0))
		}
		c.stream.PublishParts(whole, 0)
	}
}

func TestRedirectTargetIsListedOnlyAfterItHasServed(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	variant := c.join("edge-0", "?rendition=low")[1]
	c.fill("edge-1", -testLinkRate)
	for range 2 {
		uris := c.listURIs(variant)
		c.fetch(uris[len(uris)-1], http.StatusTemporaryRedirect)
		c.publish(1)
	}
	c.play(variant, "edge-0", 0)
}

func TestSegmentIsNotRedirectedToTheHolderThatThePlayerLeft(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1", "edge-2")
	left, variant := c.relays["edge-0"], c.join("edge-0", "?rendition=low")[1]
	c.fill("edge-1", -testLinkRate)
	c.fill("edge-2", -testLinkRate)
	uris := c.listURIs(variant)
	address := uris[len(uris)-1]
	for hopCount := range 4 {
		response, _ := c.fetch(address, http.StatusTemporaryRedirect)
		if address = response.Header.Get("Location"); strings.HasPrefix(address, left.url+"/") {
			t.Fatalf("hop %d leads to %s, expected another relay than %s", hopCount+1, address, left.Self.ID)
		}
	}
}

func TestLaterSegmentsFollowTheRedirectsOfTheFirst(t *testing.T) {
	others := []string{"edge-2", "edge-3", "edge-4", "edge-5"}
	c := startCluster(t, "", append([]string{"edge-0", "edge-1"}, others...)...)
	holder, variant := c.relays["edge-0"], c.join("edge-0", "?rendition=low")[0]
	c.fill("edge-1", -testLinkRate)
	targets := map[string]bool{}
	for range 8 {
		uris := c.listURIs(variant)
		address := strings.Replace(uris[len(uris)-1], holder.url, c.relays["edge-1"].url, 1)
		response, _ := c.fetch(address+"?hops=1", http.StatusTemporaryRedirect)
		target, _, _ := strings.Cut(response.Header.Get("Location"), streamPrefix)
		targets[target] = true
		c.publish(1)
	}
	if len(targets) != 1 {
		t.Errorf("the segments were redirected to %v, expected one relay", targets)
	}
}

func TestLongChainOfRedirectsIsNotKept(t *testing.T) {
	for hopCount, expected := range []bool{true, true, false, false} {
		current := session{redirectedHopCount: hopCount}
		next := current.redirected
		next.Sequence++
		if actual := current.keepsTarget(next, hopCount); actual != expected {
			t.Errorf("keepsTarget = %v after %d redirects, expected %v", actual, hopCount, expected)
		}
	}
}

func TestForwardedSessionIsSentBackToItsHolder(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1", "edge-2")
	listed, variant := c.relays["edge-1"], c.joinEarlier("edge-0", "edge-1")
	c.fill("edge-1", -testLinkRate)
	uris := c.listURIs(variant)
	c.fetch(uris[0], http.StatusTemporaryRedirect)
	request, err := parseTarget(strings.TrimPrefix(uris[1], listed.url))
	requireNoError(t, err)
	listed.mutex.Lock()
	listed.placeAt(listed.sessions[request.ticket], &c.relays["edge-2"].Self, 0) // the target is drawn at random
	listed.mutex.Unlock()
	answer := listed.begin(new(exchange), request, false, listed.getInstant()+time.Minute)
	c.fetch(answer.Header[len(answer.Header)-1].Value, http.StatusOK)
	c.publish(1)
	c.play(variant, "edge-0", 0)
}

func TestPlayerThatFailsOverToItsFirstHolderFindsItsPosition(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	holder := c.relays["edge-0"]
	ticket := claim{canFailOver: true, issuedAt: time.Now().Add(-maxJoinAge / 2)}.signTicket(c.keys, "shop")
	name := sessionName{ticket, "x", formatNodeHash(&holder.Self), ""}
	if uris := c.listURIs(formatPlaylistURL(holder.url, "shop", name, 0)); len(uris) != 10 {
		t.Errorf("got %q, expected 6 gaps and 4 segments", uris)
	}
}

func TestStreamIsPulledOnlyWhileAPlayerWatches(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r, variant := c.relays["edge-0"], c.join("edge-0", "?rendition=low")[0]
	requirePulled := func(expected bool) {
		t.Helper()
		if actual := c.stream.TakeDemand(time.Now(), live.Linger{}).Renditions[0].Active; actual != expected {
			t.Fatalf("the rendition is pulled: %t, expected %t", actual, expected)
		}
	}
	before := c.play(variant, "edge-0", 0)
	r.sweep(reservationTimeout - time.Second)
	requirePulled(true)
	r.sweep(reservationTimeout + time.Second)
	if after := c.play(variant, "edge-0", 0); !slices.Equal(after, before) {
		t.Errorf("the playlist changed from %q to %q", before, after)
	}
	requirePulled(true)
	r.sweep(reservationTimeout + time.Second)
	requirePulled(false)
	c.publish(4)
	c.play(c.join("edge-0", "?rendition=low")[0], "edge-0", 0)
}

// In a cut of the site, a relay that did not carry the stream has not even its status.
func TestPlayerWaitsAtAColdRelayAndFindsItsPosition(t *testing.T) {
	const waitCount = 9
	c := startEmptyCluster(t, "", "edge-0")
	r, status := c.relays["edge-0"], c.stream.GetStatus()
	c.stream.SetStatus(wire.Status{Broadcast: status.Broadcast})
	ticket := claim{canFailOver: true, issuedAt: time.Now().Add(-time.Minute)}.signTicket(c.keys, "shop")
	variant := formatPlaylistURL(r.url, "shop", sessionName{ticket: ticket}, 0)
	request, err := parseTarget(strings.TrimPrefix(variant, r.url))
	requireNoError(t, err)
	var e exchange
	start := r.getInstant() - waitCount*time.Second
	if r.begin(&e, request, false, start) != nil || e.deadline != start+recheckInterval {
		t.Fatalf("the request waits for %v, expected %v", e.deadline-start, recheckInterval)
	}
	if answer := r.answer(&e, e.deadline); answer == nil || answer.Status != http.StatusTemporaryRedirect {
		t.Fatalf("got %+v, expected a redirect", answer)
	}
	c.stream.SetStatus(status)
	c.publish(4)
	if uris := c.play(variant, "edge-0", 0); len(uris) < 10+waitCount {
		t.Errorf("got %q, expected 10 s and %d further gaps", uris, waitCount)
	}
	if uris := c.listURIs(variant); len(uris) != 10 {
		t.Errorf("the next playlist has %q, expected 10 s", uris)
	}
}

func TestPlayerThatWaitedElsewhereInACutFindsItsPosition(t *testing.T) {
	const cutSeconds = 70
	c := startCluster(t, "", "edge-0")
	r := c.relays["edge-0"]
	r.upstream.isIsolated.Store(true)
	r.tick(r.getInstant()-cutSeconds*time.Second, false)
	r.Tick(false)
	r.upstream.isIsolated.Store(false)
	ticket := claim{canFailOver: true, issuedAt: time.Now().Add(-5 * time.Minute)}.signTicket(c.keys, "shop")
	if uris := c.listURIs(formatPlaylistURL(r.url, "shop", sessionName{ticket: ticket}, 0)); len(uris) < cutSeconds {
		t.Errorf("got %d items, expected those of %d s", len(uris), cutSeconds)
	}
}

func TestLatePartOfAnotherFormatIsRefusedBeforeItsReaderTimesOut(t *testing.T) {
	c := startEmptyCluster(t, "", "edge-0")
	r, status := c.relays["edge-0"], c.stream.GetStatus()
	c.epoch++
	status.Broadcast.Epoch, status.Broadcast.Format = c.epoch, "other"
	c.stream.SetStatus(status)
	hint := playlist.Name{Kind: playlist.KindPart, Sequence: segment.NewSequence(c.epoch, 0)}
	address := strings.Replace(c.join("edge-0", "?latency=low")[0], playlist.FileName, string(hint.Append(nil)), 1)
	request, err := parseTarget(strings.TrimPrefix(address, r.url))
	requireNoError(t, err)
	var e exchange
	if start := r.getInstant(); r.begin(&e, request, false, start) != nil || e.deadline-start >= timing.ViewerSilenceTimeout {
		t.Errorf("the request waits for %v, expected under %v", e.deadline-start, timing.ViewerSilenceTimeout)
	}
	if answer := r.answer(&e, e.deadline); answer == nil || answer.Status != http.StatusServiceUnavailable {
		t.Errorf("got %+v at the deadline, expected status 503", answer)
	}
}

func TestNewcomerAtAnUnsteadyRelayPullsNoCache(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	c.relays["edge-0"].upstream.isUnsteady.Store(true)
	variant := c.join("edge-0", "?rendition=low")[0]
	c.publish(playlist.StartCount - 1)
	if uris := c.play(variant, "edge-0", 0); len(uris) != playlist.StartCount {
		t.Errorf("got %q, expected the newest segment at the join and its successors", uris)
	}
}

func TestSessionThatReturnsAfterItsRemovalGetsNoGapForAListedSegment(t *testing.T) {
	const missedCount = 20
	for name, test := range map[string]struct {
		query         string
		firstExpected uint64
	}{
		"plain reload":       {"", firstNumber + 4},
		"last response lost": {fmt.Sprint("?_HLS_msn=", firstNumber+3), firstNumber + 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", "edge-0")
			r := c.relays["edge-0"]
			ticket := claim{canFailOver: true, issuedAt: time.Now().Add(-5 * time.Minute)}.signTicket(c.keys, "shop")
			variant := formatPlaylistURL(r.url, "shop", sessionName{ticket: ticket}, 0)
			c.play(variant, "edge-0", 0)
			r.sweep(sessionTimeout + time.Second)
			r.isolatedSince.Store(int64(r.getInstant() - (missedCount+4)*time.Second))
			c.index, c.number = c.index+missedCount, c.number+missedCount
			r.Table.Now = func() time.Time { return time.Now().Add(timing.Retention + time.Second) } // expires the listed segments
			c.publish(4)
			if test.query != "" {
				c.checker = conformance.NewChecker()
			}
			if _, text := c.fetch(variant+test.query, http.StatusOK); !strings.Contains(text, fmt.Sprintf("MEDIA-SEQUENCE:%d\n", test.firstExpected)) {
				t.Errorf("expected the first number %d in\n%s", test.firstExpected, text)
			}
		})
	}
}
