package hlsplayer

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	firstSequence = 1 << 32
	multivariant  = "#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"/steer\",PATHWAY-ID=\"a\"\n" +
		"#EXT-X-STREAM-INF:BANDWIDTH=1,PATHWAY-ID=\"a\"\nlow.m3u8\n" +
		"#EXT-X-STREAM-INF:CODECS=\"x,BANDWIDTH=9\",BANDWIDTH=2,PATHWAY-ID=\"a\"\nhigh.m3u8\n" +
		"#EXT-X-STREAM-INF:BANDWIDTH=2,PATHWAY-ID=\"b\"\nhttp://b/high.m3u8\n"
)

// testDriver records requests and events, and lets a test answer the open requests.
type testDriver struct {
	*testing.T
	player       *Player
	now          time.Duration
	requests     []*Request
	events       []string
	dependencies []string
}

func startPlayer(t *testing.T, useSteering bool) *testDriver {
	d := &testDriver{T: t}
	entries := []*url.URL{{Scheme: "http", Host: "a", Path: "/index.m3u8"}, {Scheme: "http", Host: "b", Path: "/index.m3u8"}}
	d.player = New(Config{Entries: entries, UseSteering: useSteering, Decoder: &Decoder{}}, d, d)
	d.player.Advance(0)
	return d
}

func (d *testDriver) Open(request *Request) {
	request.Handle, d.requests = d.now, append(d.requests, request)
}

func (d *testDriver) Close(request *Request) {
	d.requests = slices.DeleteFunc(d.requests, func(other *Request) bool { return other == request })
}

func (d *testDriver) GetLastInput(request *Request) time.Duration {
	return request.Handle.(time.Duration)
}
func (d *testDriver) addEvent(values ...any) {
	d.events = append(d.events, strings.TrimSpace(fmt.Sprintln(values...)))
}
func (d *testDriver) OnAccept(relay string)                { d.addEvent("accept", relay) }
func (d *testDriver) OnDependencies(relays []string)       { d.dependencies = relays }
func (d *testDriver) OnRefusal(relay string, hasHint bool) { d.addEvent("refusal", relay, hasHint) }
func (d *testDriver) OnPayload(uint64, int, []byte)        {}
func (d *testDriver) OnDisconnect()                        { d.addEvent("disconnect") }
func (d *testDriver) OnError(*url.URL, int)                {}
func (d *testDriver) OnEnd(string)                         { d.addEvent("end") }

func (d *testDriver) OnMedia(media Media) {
	if media.IsLast {
		d.addEvent("segment", media.Sequence-firstSequence, media.CapturedAt.Second(), media.IsAfterMark)
	} else {
		d.addEvent("part", media.Sequence-firstSequence, media.Start, media.Size, media.ReceivedAt, media.IsAfterMark)
	}
}

// respond answers the open request for address.
func (d *testDriver) respond(address string, response Response) {
	d.Helper()
	index := slices.IndexFunc(d.requests, func(request *Request) bool { return request.URL.String() == address })
	if index < 0 {
		d.Fatalf("no request for %s among %v", address, d.requests)
	}
	request := d.requests[index]
	if d.player.HandleResponse(d.now, request, response); response.Status == 200 {
		d.player.HandleBody(d.now, request, response.Body, true)
	}
}

func (d *testDriver) serve(address, body string) {
	d.Helper()
	d.respond(address, Response{Status: 200, IsHTTP2: true, Body: []byte(body)})
}

func (d *testDriver) serveSegments(relay string, indexes ...int) {
	d.Helper()
	for _, index := range indexes {
		d.serve(fmt.Sprintf("%s/%d.bin", relay, firstSequence+index), "payload")
	}
}

func (d *testDriver) advanceToDeadline() {
	d.now = d.player.GetDeadline()
	d.player.Advance(d.now)
}

func (d *testDriver) expectEvents(expected ...string) {
	d.Helper()
	if !slices.Equal(d.events, expected) {
		d.Fatalf("events are %q, expected %q", d.events, expected)
	}
	d.events = nil
}

// formatMedia lists the segments from first to last at relay.
func formatMedia(relay string, first, last int) string {
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:%02d.000Z\n", first, first)
	for index := first; index <= last; index++ {
		text += fmt.Sprintf("#EXTINF:1.000,\n%s/%d.bin\n", relay, firstSequence+index)
	}
	return text
}

func startPlaying(t *testing.T, useSteering bool) *testDriver {
	d := startPlayer(t, useSteering)
	d.serve("http://a/index.m3u8", multivariant)
	d.serve("http://a/high.m3u8", formatMedia("http://cloud", 0, 4))
	d.serveSegments("http://cloud", 2, 3, 4)
	d.expectEvents("accept http://cloud", "segment 2 2 false", "segment 3 3 false", "segment 4 4 false")
	return d
}

func TestSilentSegmentMovesToTheRedundantVariant(t *testing.T) {
	d := startPlaying(t, false)
	d.serve("http://a/high.m3u8?_HLS_msn=5", formatMedia("http://cloud", 1, 5))
	if d.advanceToDeadline(); d.now != silenceTimeout {
		t.Fatalf("the request timed out at %v, expected %v", d.now, silenceTimeout)
	}
	d.serve("http://b/high.m3u8", formatMedia("", 2, 6))
	d.serveSegments("http://b", 5, 6)
	d.expectEvents("disconnect", "accept http://b", "segment 5 5 false", "segment 6 6 false")
}

func TestPlayerDependsOnTheRelayThatKeepsServingItsRedirectedSegments(t *testing.T) {
	d := startPlaying(t, false)
	for offset, expected := range [][]string{{"http://a"}, {"http://a", "http://c"}} {
		index := 5 + offset
		d.serve(fmt.Sprint("http://a/high.m3u8?_HLS_msn=", index), formatMedia("http://cloud", 1, index))
		name := fmt.Sprintf("/%d.bin", firstSequence+index)
		d.respond("http://cloud"+name, Response{Status: 307, Location: "http://c" + name})
		if !slices.Equal(d.dependencies, expected) {
			t.Errorf("dependencies during segment %d are %v, expected %v", index, d.dependencies, expected)
		}
		d.serveSegments("http://c", index)
	}
	if !slices.Equal(d.dependencies, []string{"http://a"}) {
		t.Errorf("dependencies between downloads are %v, expected only the playlist's relay", d.dependencies)
	}
}

func TestOnlyTagsMarkAGap(t *testing.T) {
	d := startPlaying(t, false)
	d.serve("http://a/high.m3u8?_HLS_msn=5", formatMedia("", 1, 4)+fmt.Sprintf("#EXT-X-GAP\n#EXTINF:1,\nx\n#EXTINF:1,\nhttp://cloud/%d.bin\n#EXTINF:1,\nfiller.ts\n#EXTINF:1,\nhttp://cloud/%d.bin\n#EXT-X-ENDLIST\n", firstSequence+6, firstSequence+8))
	d.serveSegments("http://cloud", 6)
	d.serve("http://a/filler.ts", "filler")
	d.serveSegments("http://cloud", 8)
	d.expectEvents("segment 6 6 true", "segment 8 8 false", "end")
}

func TestDiscontinuitySequenceMarksTheFirstListedSegment(t *testing.T) {
	d := startPlaying(t, false)
	text := strings.Replace(formatMedia("http://cloud", 5, 6), "#EXT-X-PROGRAM", "#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-PROGRAM", 1)
	d.serve("http://a/high.m3u8?_HLS_msn=5", text)
	d.serveSegments("http://cloud", 5, 6)
	d.expectEvents("segment 5 5 true", "segment 6 6 false")
}

func TestDiscontinuitySequenceOfAnotherVariantMarksOnlyANewEpoch(t *testing.T) {
	const nextEpoch = 1 << 32
	for _, test := range []struct {
		firstNumber, index int
		isMarked           bool
	}{{5, nextEpoch, true}, {5, 7, false}, {4, nextEpoch, false}} {
		d := startPlaying(t, false)
		d.respond("http://a/high.m3u8?_HLS_msn=5", Response{Status: 410})
		text := strings.Replace(formatMedia("", test.firstNumber, 5), "#EXT-X-PROGRAM", "#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-PROGRAM", 1)
		d.serve("http://b/high.m3u8", strings.Replace(text, fmt.Sprint(firstSequence+5), fmt.Sprint(firstSequence+test.index), 1))
		d.serveSegments("http://b", test.index)
		if actual, expected := d.events[len(d.events)-1], fmt.Sprint("segment ", test.index, " 5 ", test.isMarked); actual != expected {
			t.Errorf("%+v: got %q, expected %q", test, actual, expected)
		}
	}
}

func TestSessionEndsWhenNumbersJumpOrNoVariantIsLeft(t *testing.T) {
	d := startPlaying(t, false)
	d.serve("http://a/high.m3u8?_HLS_msn=5", formatMedia("", 6, 9))
	d.expectEvents("end")

	d = startPlaying(t, false)
	d.respond("http://a/high.m3u8?_HLS_msn=5", Response{Status: 404})
	d.expectEvents("disconnect")
	d.respond("http://b/high.m3u8", Response{Status: 410})
	d.expectEvents("end")
}

func TestOnlyTheSteeringPlayerKeepsItsTicket(t *testing.T) {
	for _, test := range []struct {
		useSteering bool
		delay       time.Duration
		retry       string
	}{{false, 2 * time.Second, "http://a/index.m3u8"}, {true, 1200 * time.Millisecond, "http://a/index.m3u8?ticket=T"}} {
		d := startPlayer(t, test.useSteering)
		d.respond("http://a/index.m3u8", Response{Status: 307, Location: "http://c/index.m3u8"})
		d.respond("http://c/index.m3u8", Response{Status: 503, RetryAfter: 2 * time.Second, Body: []byte(`{"ticket": "T", "retry_after_ms": 1200}`)})
		d.expectEvents("refusal http://c true")
		if d.advanceToDeadline(); d.now != test.delay {
			t.Errorf("retry is at %v, expected %v", d.now, test.delay)
		}
		d.serve(test.retry, multivariant)
	}
}

func TestSteeringSelectsAClonedPathway(t *testing.T) {
	d := startPlaying(t, true)
	d.serve("http://a/steer?_HLS_pathway=a", `{"TTL": 8, "PATHWAY-PRIORITY": ["c", "a"], "PATHWAY-CLONES": [{"BASE-ID": "a", "ID": "c", "URI-REPLACEMENT": {"HOST": "c:1", "PARAMS": {"s": "1"}}}]}`)
	d.serve("http://a/high.m3u8?_HLS_msn=5", formatMedia("http://cloud", 1, 5))
	d.serveSegments("http://cloud", 5)
	d.serve("http://c:1/high.m3u8?s=1&_HLS_msn=6", formatMedia("", 2, 6))
	d.expectEvents("segment 5 5 false", "accept http://c:1")
}

func FuzzPlaylists(f *testing.F) {
	f.Add(multivariant, formatMedia("", 0, 4), formatMedia("", 1, 5))
	f.Add(multivariant, formatLowLatency("", 5, 1), formatLowLatency("", 6, 0))
	f.Fuzz(func(t *testing.T, first, second, third string) {
		d := startPlayer(t, false)
		for _, body := range []string{first, second, "payload", third, "payload", second} {
			if len(d.requests) > 2 {
				t.Fatalf("%d requests are open, expected at most 2", len(d.requests))
			} else if len(d.requests) > 0 {
				d.serve(d.requests[0].URL.String(), body)
			}
		}
	})
}

func TestPlayerThatGivesUpItsVariantsLeavesItsRelay(t *testing.T) {
	d := startPlayer(t, false)
	d.serve("http://a/index.m3u8", multivariant)
	d.serve("http://a/high.m3u8", formatMedia("http://a", 0, 0))
	d.serveSegments("http://a", 0)
	for d.events = nil; len(d.player.variants) > 0; {
		d.advanceToDeadline()
	}
	d.expectEvents("disconnect")
}

func TestPlayerInAGapNeedsOnlyTheRelayOfItsPlaylist(t *testing.T) {
	d := startPlayer(t, false)
	d.serve("http://a/index.m3u8", multivariant)
	d.serve("http://a/high.m3u8", formatMedia("http://c", 0, 0))
	d.serveSegments("http://c", 0)
	d.events = nil
	d.serve("http://a/high.m3u8?_HLS_msn=1", formatMedia("http://c", 0, 0)+"#EXT-X-GAP\n#EXTINF:1,\ngap\n")
	d.expectEvents("accept http://a")
}
