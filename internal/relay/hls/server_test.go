package hls

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestSessionPlaysToTheEnd(t *testing.T) {
	for _, protocol := range []string{"", "http/1.1", "h2"} {
		t.Run("protocol "+protocol, func(t *testing.T) {
			c := startCluster(t, protocol, "edge-0")
			r, variant := c.relays["edge-0"], c.join("edge-0", "")[1]
			directory := strings.TrimSuffix(variant, playlist.FileName)
			c.play(variant, "edge-0", 1)
			c.fetch(variant+"?_HLS_msn=1000", http.StatusBadRequest)
			set := c.buildSet(true)
			time.AfterFunc(20*time.Millisecond, func() { c.stream.PublishParts(segment.NewSingleParts(set), 0) })
			c.play(variant+"?_HLS_msn=104", "edge-0", 1)
			if response, init := c.fetch(directory+"1.mp4", http.StatusOK); init != string(media.AppendInit(nil, nil)) || (response.ProtoMajor == 2) != (protocol == "h2") {
				t.Fatalf("got the initialization segment %q over %s", init, response.Proto)
			}
			if response, _ := c.fetch(directory+"1.m4s", http.StatusServiceUnavailable); response.Header.Get("Access-Control-Expose-Headers") != "Retry-After" {
				t.Errorf("a page cannot read the retry hint in %v", response.Header)
			}
			// A proxy sends any request on a connection that has carried a session's, and follows no redirect.
			if _, body := c.fetch(r.url+"/other", http.StatusOK); body != "other" {
				t.Fatalf("another handler's request on the same connection got %q", body)
			}

			// The next epoch has only the lower rendition, which the variant then carries and the session pays for.
			previousRate := r.getReport().ViewerRate
			c.setBroadcast(8 * testSegmentSize)
			c.listURIs(variant)
			c.publish(1)
			c.play(variant, "edge-0", 0)
			if r.sweep(0); r.getReport().ViewerRate >= previousRate {
				t.Errorf("the session still reserves %.0f", r.getReport().ViewerRate)
			}
			c.stream.SetStatus(wire.Status{State: wire.StateEnded, Broadcast: c.stream.GetStatus().Broadcast})
			r.tick(r.getInstant()+endDelay, false)
			if _, text := c.fetch(variant, http.StatusOK); !strings.HasSuffix(text, "8589934592.m4s\n#EXT-X-ENDLIST\n") || strings.Contains(text, "DISCONTINUITY\n") {
				t.Fatalf("the last playlist is\n%s", text)
			}
			c.play(variant, "edge-0", 0)
		})
	}
}

func TestSessionIsBoundByItsReservation(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r, variants := c.relays["edge-0"], c.join("edge-0", "?rendition=low")
	if counts := r.Admission.CountViewers(); len(variants) != 1 || counts["shop"] != 1 || r.getReport().Viewers != 1 || r.getReport().ViewerRate < testSegmentSize {
		t.Fatalf("got the variants %q, the counts %v and the report %+v, expected one viewer", variants, counts, r.getReport())
	}
	c.fetch(strings.Replace(variants[0], "/0/", "/1/", 1), http.StatusBadRequest)
	c.fetch(strings.Replace(variants[0], "shop", "other", 1), http.StatusUnauthorized)
	uri, downloadCount := c.listURIs(variants[0])[0], 0
	for response, _ := c.fetch(uri, 0); response.StatusCode == http.StatusOK; response, _ = c.fetch(uri, 0) {
		if downloadCount++; downloadCount > 1000 {
			t.Fatal("the session has no budget")
		}
	}
	if downloadCount < int(budgetBurst.Seconds()) || r.limiter.GetTotal() < float64(downloadCount*testSegmentSize) {
		t.Errorf("%d segments were served, and %.0f bytes were charged to the limiter", downloadCount, r.limiter.GetTotal())
	}
	if r.sweep(sessionTimeout + time.Second); len(r.sessions)+len(r.feeds)+len(r.feedsByStream) > 0 || r.getReport().ViewerRate != 0 {
		t.Errorf("an expired session left state: %+v", r.getReport())
	}
}

func TestSessionsHaveClosingRecords(t *testing.T) {
	c, recorder := startCluster(t, "", "edge-0"), httptest.NewRecorder()
	c.play(c.join("edge-0", "")[0], "edge-0", 0)
	c.join("edge-0", "")
	r := c.relays["edge-0"]
	r.sweep(sessionTimeout + time.Second)
	r.Sessions.ServeHTTP(recorder, httptest.NewRequest("GET", "/", nil))
	if records := recorder.Body.String(); strings.Count(records, `"reason":"idle"`) != 1 || strings.Count(records, `"reason":"unused"`) != 1 {
		t.Errorf("the records are %s", records)
	}
}

func TestJoinWaitsUntilItsPlayerWouldStartAtKeyframe(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	running := c.join("edge-0", "")[0]
	c.play(running, "edge-0", 0)
	var sets []segment.Set
	for _, kind := range "...K.." {
		sets = append(sets, c.buildSet(kind == 'K'))
	}
	for _, set := range sets[:3] {
		c.stream.PublishParts(segment.NewSingleParts(set), 0)
	}
	variant := c.join("edge-0", "")[0]
	time.AfterFunc(50*time.Millisecond, func() {
		for _, set := range sets[3:] {
			c.stream.PublishParts(segment.NewSingleParts(set), 0)
		}
	})
	if uris := c.play(variant, "edge-0", 0); len(uris) != playlist.StartCount || len(c.listURIs(running)) != 10 {
		t.Errorf("the newcomer's playlist has %q", uris)
	}
}

func TestLowLatencyPlaylistServesPartsAsTheyArrive(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	variant := c.join("edge-0", "?latency=low&rendition=low")[0]
	c.play(variant, "edge-0", 0)
	first, whole := c.buildParts()

	time.AfterFunc(20*time.Millisecond, func() { c.stream.PublishParts(first, 0) })
	_, text := c.fetch(variant+"?_HLS_msn=104&_HLS_part=0", http.StatusOK)
	uris := regexp.MustCompile(`(?:PART:.*|HINT:.*)URI="([^"]+)"`).FindAllStringSubmatch(text, -1)
	if len(uris) != 2 {
		t.Fatalf("expected a part and a hint in\n%s", text)
	}
	directory := strings.TrimSuffix(variant, playlist.FileName)
	_, head := c.fetch(directory+uris[0][1], http.StatusOK)
	time.AfterFunc(20*time.Millisecond, func() { c.stream.PublishParts(whole, 0) })
	if _, tail := c.fetch(directory+uris[1][1], http.StatusOK); len(tail) != lastPartSize || head+tail != buildFragments(104, 0) {
		t.Errorf("the parts have %d and %d bytes", len(head), len(tail))
	}
	c.play(variant, "edge-0", 0)
}

func TestConnectionAnswersPipelinedAndMalformedRequests(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	url := c.relays["edge-0"].url
	request := " " + strings.TrimPrefix(c.listURIs(c.join("edge-0", "")[0])[0], url) + " HTTP/1.1\r\nHost: relay\r\n\r\n"
	for status, malformed := range map[string]string{"400": "GET\r\n\r\n", "431": "GET / HTTP/1.1\r\nX: " + strings.Repeat("x", 20_000)} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		requireNoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET"+request+"GET /other HTTP/1.1\r\nHost: relay\r\n\r\nHEAD"+request+malformed)
		requireNoError(t, err)
		answers, err := io.ReadAll(conn)
		requireNoError(t, err)
		if statuses := fmt.Sprintf("%s", regexp.MustCompile(`HTTP/1.1 \d+`).FindAll(answers, -1)); statuses != "[HTTP/1.1 200 HTTP/1.1 200 HTTP/1.1 200 HTTP/1.1 "+status+"]" || len(answers)/testSegmentSize != 1 {
			t.Errorf("got %s in %d bytes", statuses, len(answers))
		}
	}
}

func TestHigherBitratesReleaseOnlySessionsThatDoNotFit(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r := c.relays["edge-0"]
	for range 3 {
		c.play(c.join("edge-0", "?rendition=low")[0], "edge-0", 0)
	}
	c.setBroadcast(8 * 0.4 * testLinkRate)
	if r.sweep(0); r.getReport().Viewers != 2 || r.Admission.GetReserved() > testLinkRate {
		t.Errorf("got %+v, expected the 2 sessions that fit in %.0f", r.getReport(), testLinkRate)
	}
}

func TestRetryWithoutTicketKeepsItsPosition(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r := c.relays["edge-0"]
	c.fill("edge-0", -0.02*testLinkRate)
	getWaited := func() time.Duration {
		response, body := c.fetch(r.url+FormatEntryPath("shop"), http.StatusServiceUnavailable)
		ticket, err := c.keys.VerifyTicket(regexp.MustCompile(`"ticket":"([^"]+)"`).FindStringSubmatch(body)[1], "shop", time.Now())
		if err != nil || response.Header.Get("Retry-After") == "" {
			t.Fatalf("got the headers %v and the error %v", response.Header, err)
		}
		waited, _ := ticket.GetQueueTimes(time.Now())
		return waited
	}
	getWaited()
	r.retries.mutex.Lock()
	for _, retries := range r.retries.byIdentity {
		retries[0].arrivedAt -= time.Minute
		retries[0].dueAt = r.getInstant()
	}
	r.retries.mutex.Unlock()
	c.userAgent = "another player"
	other := getWaited()
	c.userAgent = ""
	if returned, newcomer := getWaited(), getWaited(); returned < time.Minute || max(other, newcomer) > 30*time.Second {
		t.Errorf("the player that returned has waited %v, and the newcomers %v and %v", returned, other, newcomer)
	}
	if r.retries.expire(r.getInstant() + time.Minute); r.retries.count+len(r.retries.byIdentity) != 0 {
		t.Error("positions do not expire")
	}
}

func TestSessionKeepsItsRenditionWhenLowerOnesAreAdded(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	variants := c.join("edge-0", "?rendition=low")
	before := c.play(variants[0], "edge-0", 0)
	c.names = []string{"lowest", "low", "high"}
	c.setBroadcast(2*testSegmentSize, 8*testSegmentSize, 16*testSegmentSize)
	c.publish(1)
	if after := c.play(variants[0], "edge-0", 1); len(after) != len(before)+1 || after[0] != before[0] {
		t.Errorf("the playlist changed from %q to %q", before, after)
	}
	c.publish(3)
	c.play(variants[1], "edge-1", 1) // it has never seen the session's own ladder
	c.fetch(strings.Replace(c.listURIs(variants[0])[len(before)], "/1/", "/2/", 1), http.StatusBadRequest)
	if c.relays["edge-0"].sweep(0); c.relays["edge-0"].getReport().ViewerRate < testSegmentSize {
		t.Errorf("the session reserves %.0f", c.relays["edge-0"].getReport().ViewerRate)
	}
}

func TestBlockedReloadNeverAnswersWithoutItsSegment(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r, variant := c.relays["edge-0"], c.join("edge-0", "")[1]
	c.play(variant, "edge-0", 1)
	request, err := parseTarget(strings.TrimPrefix(variant, r.url) + "?_HLS_msn=104")
	requireNoError(t, err)
	var e exchange
	start := r.getInstant()
	if r.begin(&e, request, false, start) != nil || r.answer(&e, start+reloadTimeout-time.Millisecond) != nil {
		t.Fatal("the reload was answered without its segment")
	}
	if answer := r.answer(&e, start+reloadTimeout); answer == nil || !strings.Contains(string(answer.Body), wire.CodeUnavailable) {
		t.Fatalf("got %+v after the timeout", answer)
	}
	r.tick(start+reloadTimeout-time.Second, false) // lists filler
	c.fetch(variant+"?_HLS_msn=104", http.StatusOK)
}

func TestBlockedReloadOfAnotherFormatIsRedirectedToItself(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	status := c.stream.GetStatus()
	c.epoch, c.index = c.epoch+1, 0
	status.Broadcast.Epoch, status.Broadcast.Format = c.epoch, "other"
	c.stream.SetStatus(status)
	c.publish(4)
	variant := c.join("edge-0", "")[0]
	_, text := c.fetch(variant, http.StatusOK)
	var first int
	_, err := fmt.Sscanf(text[strings.Index(text, "MEDIA-SEQUENCE"):], "MEDIA-SEQUENCE:%d", &first)
	requireNoError(t, err)
	query := fmt.Sprintf("?_HLS_msn=%d&_HLS_part=2", first+strings.Count(text, "#EXTINF"))
	if response, _ := c.fetch(variant+query, http.StatusTemporaryRedirect); response.Header.Get("Location") != playlist.FileName+query {
		t.Errorf("got the headers %v", response.Header)
	}
}

func TestChromiumGetsNoUnchangedPlaylist(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	ticket := claim{quirk: playlist.QuirkStartsBlindly, issuedAt: time.Now()}.signTicket(c.keys, "shop")
	variant := formatPlaylistURL(c.relays["edge-0"].url, "shop", sessionName{ticket: ticket}, 0)
	before, set := c.listURIs(variant), c.buildSet(true)
	time.AfterFunc(50*time.Millisecond, func() { c.stream.PublishParts(segment.NewSingleParts(set), 0) })
	if after := c.listURIs(variant); len(after) != len(before)+1 {
		t.Errorf("the playlist went from %q to %q", before, after)
	}
}

func TestEveryResourceOfAStreamWithoutStatusIsRefusedOrWaits(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	r := c.relays["edge-0"]
	cdnTicket := auth.Ticket{Kind: auth.TicketCDN, NotBefore: time.UnixMilli(0), Session: 1}
	directories := []string{"cdn/" + c.keys.SignTicket(cdnTicket, "pending")}
	for _, held := range []claim{{}, {requested: segment.MaxRenditions - 1}, {isOverflow: true}, {hasParts: true}} {
		held.issuedAt = time.Now()
		directories = append(directories, sessionDirectory+held.signTicket(c.keys, "pending")+".a.b")
	}
	paths := []string{entryName, listingName}
	for variant := -segment.MaxRenditions; variant <= segment.MaxRenditions; variant++ {
		for _, name := range []string{playlist.FileName, "live-1-0.m3u8", "1.m4s", "1.0.m4s", "1.mp4"} {
			paths = append(paths, fmt.Sprint(variant, "/", name))
		}
	}
	for _, directory := range directories {
		for _, path := range paths {
			request, err := parseTarget(streamPrefix + "pending/" + directory + "/" + path)
			if err != nil {
				continue
			}
			var e exchange
			answer := r.begin(&e, request, false, r.getInstant())
			if answer == nil {
				answer = r.answer(&e, r.getInstant()+time.Minute)
			}
			if answer == nil || !answer.IsRefusal() {
				t.Errorf("%s/%s got %+v", directory, path, answer)
			}
		}
	}
}
