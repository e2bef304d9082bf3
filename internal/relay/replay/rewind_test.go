package replay

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/timeline"
)

// pagedHall has show 1 as one epoch of count segments, without those of missing. It has pages from pagedFrom on.
type pagedHall struct {
	hall
	payload []byte

	mutex            sync.Mutex
	count, pagedFrom uint32
	missing          []uint32
	cueIndexes       []uint32 // of the segments in which the cues 2, 4 and so on begin
	isEnded          bool
	readCount        int // of segments and headers
}

func newPagedHall(t *testing.T, count uint32) *pagedHall {
	sets, _ := packageClip(t)
	return &pagedHall{payload: sets[0][0].Payload, count: count}
}

func (h *pagedHall) change(apply func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	apply()
}

func (h *pagedHall) has(index uint32) bool {
	return index < h.count && !slices.Contains(h.missing, index)
}

func (h *pagedHall) listBroadcasts(context.Context, string, uint32, uint32) (history.Listing, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.count == 0 {
		return history.Listing{CaughtUp: true}, nil
	}
	info := history.BroadcastInfo{
		Broadcast: testBroadcast, Show: 1, Ended: h.isEnded, SegmentCount: int(h.count), LastIndex: h.count - 1,
		HasTimeline: true,
	}
	return history.Listing{Broadcasts: []history.BroadcastInfo{info}, CaughtUp: true}, nil
}

func (h *pagedHall) listTimeline(
	context.Context, string, segment.Sequence, segment.Sequence,
) ([]timeline.Entry, error) {
	return nil, nil
}

func (h *pagedHall) listOutlines(
	_ context.Context, _ string, first, last segment.Sequence,
) (outlines []history.Outline, _ error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := max(first.Index(), h.pagedFrom); index <= last.Index() && index < h.count; index++ {
		if h.has(index) {
			outline := history.Outline{Sequence: segment.NewSequence(1, index), Date: time.Unix(int64(index), 0),
				Duration: time.Second}
			outlines = append(outlines, outline)
		}
	}
	return outlines, nil
}

func (h *pagedHall) readSegments(
	_ context.Context, _ string, first, last segment.Sequence, _ history.Renditions,
) (results []history.Result, _ error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for sequence := first; sequence <= last; sequence++ {
		result, index := history.Result{First: sequence, Last: sequence, Availability: history.NotYet}, sequence.Index()
		if h.readCount++; h.has(index) {
			payload := slices.Clip(h.payload)
			if count, _ := slices.BinarySearch(h.cueIndexes, index+1); count > 0 {
				payload = media.AppendCue(payload, media.TimedCue{Cue: cue.Cue{ID: 2 * uint32(count), Data: "{}"}})
			}
			result.Availability, result.Set = history.Present, segment.Set{{
				Sequence: sequence, CaptureTime: time.Unix(int64(index), 0), Duration: time.Second, Independent: true,
				Payload: payload,
			}}
		}
		results = append(results, result)
	}
	return results, nil
}

// fetchShared requests path below FormatSharedPath without a socket, so it works in virtual time.
func (s *testServer) fetchShared(t *testing.T, token, path string, expectedStatus int) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	s.playerHandler.Handler.ServeHTTP(response,
		httptest.NewRequest(http.MethodGet, FormatSharedPath("shop", token)+path, nil))
	if response.Code != expectedStatus {
		t.Fatalf("%s: got status %d and body %.200s, expected %d", path, response.Code, response.Body, expectedStatus)
	}
	return response
}

func TestEventPlaylistIsOnlyAppendedTo(t *testing.T) {
	source := newPagedHall(t, 10)
	testutil.RunInBubble(t, func(t *testing.T) {
		server := newTestServer(t, 1e9, source)
		defer time.Sleep(time.Hour) // until the server's timers have run
		location := server.fetchShared(t, server.token, "/latest/"+EventName,
			http.StatusTemporaryRedirect).Header().Get("Location")
		if !strings.HasSuffix(location, "/show-1/"+EventName) {
			t.Fatalf("the latest show is at %q", location)
		}
		previous := ""
		for _, step := range []struct {
			change   func()
			expected string
		}{
			{func() {}, "../1/0/9.m4s\n"},
			{func() { source.count = 12 }, "../1/0/11.m4s\n"},
			{func() { source.count, source.missing = 14, []uint32{12} }, "../1/0/11.m4s\n"}, // it waits for the hole
			{func() {}, "#EXT-X-DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:13.000Z\n#EXTINF:1.00000,\n../1/0/13.m4s\n"},
			{func() { source.count, source.missing = 15, nil }, "../1/0/13.m4s\n#EXTINF:1.00000,\n../1/0/14.m4s\n"},
			{func() { source.isEnded = true }, "../1/0/14.m4s\n"},
			{func() {}, "../1/0/14.m4s\n" + endTag},
			{func() { source.count = 16 }, "../1/0/14.m4s\n" + endTag},
		} {
			source.change(step.change)
			time.Sleep(time.Second)
			text := server.fetchShared(t, server.token, "/show-1/"+EventName, http.StatusOK).Body.String()
			if !strings.HasPrefix(text, previous) || !strings.HasSuffix(text, step.expected) {
				t.Fatalf("the playlist is\n%s\nexpected the previous one, and at its end\n%s", text, step.expected)
			}
			previous = text
		}
		source.change(func() { source.count = 0 })
		server.fetchShared(t, server.token, "/show-1/"+EventName, http.StatusNotFound)
	})
}

func TestDayLongPlaylistReadsOnlyWhatThePagesLack(t *testing.T) {
	const count, unpagedCount = 86_400, 20
	source := newPagedHall(t, count)
	source.pagedFrom = unpagedCount
	server := startServer(t, 1e9, source)
	server.PublicURL = strings.TrimSuffix(server.url, FormatListPath("shop"))
	text, err := server.fetch(t, "/latest/"+PlaylistName, http.StatusOK) // through a redirect, and with gzip
	if listedCount := strings.Count(string(text), ".m4s\n"); err != nil || listedCount != count ||
		len(text) > 40*count {
		t.Errorf("the playlist has %d segments in %d bytes, and error %v; expected %d", listedCount, len(text), err,
			count)
	}
	if source.change(func() {}); source.readCount > unpagedCount+1 {
		t.Errorf("the hall has read %d headers, expected %d", source.readCount, unpagedCount+1)
	}
}

func TestCuesOfARecordingWithoutPagesAreSearched(t *testing.T) {
	source := newPagedHall(t, 1000)
	source.pagedFrom, source.cueIndexes = 1000, []uint32{0, 17, 18, 640, 999}
	server := startServer(t, 1e9, source)
	var listed Cues
	requireNoError(t,
		json.NewDecoder(server.fetchShared(t, server.token, "/show-1/"+CuesName, http.StatusOK).Body).Decode(&listed))
	var seconds []uint32
	for _, found := range listed.Cues {
		seconds = append(seconds, uint32(found.Date.Unix()))
	}
	if !slices.Equal(seconds, source.cueIndexes) || listed.End.Unix() != 1000 || source.readCount > 1000+50 {
		t.Errorf("the cues are at %v s of %v after %d reads, expected %v", seconds, listed.End, source.readCount,
			source.cueIndexes)
	}
}

func TestClipTokenOpensOnlyItsClip(t *testing.T) {
	server := startServer(t, 1e9, newPagedHall(t, 10))
	signToken := func(stream, clip string) string {
		token, err := server.Keys.SignClipToken(stream, clip, time.Now(), time.Hour)
		requireNoError(t, err)
		return token
	}
	token := signToken("shop", "1.3-1.5")
	text := server.fetchShared(t, token, "/clip-1.3-1.5/"+PlaylistName, http.StatusOK).Body.String()
	if strings.Count(text, ".m4s") != 3 || !strings.Contains(text, "../1/0/3.m4s") {
		t.Errorf("the clip's playlist is\n%s", text)
	}
	caching := server.fetchShared(t, token, "/1/0/5.m4s", http.StatusOK).Header().Get("Cache-Control")
	if caching != "public, max-age=60, immutable" {
		t.Errorf("a segment has Cache-Control %q", caching)
	}
	for _, name := range []string{FileName, MultivariantName, CuesName} {
		server.fetchShared(t, token, "/clip-1.3-1.5/"+name, http.StatusOK)
	}
	for _, path := range []string{"/1/0/2.m4s", "/1/0/6.mp4", "/latest/" + PlaylistName, "/clip-1.3-1.6/" + FileName,
		"/1/" + CuesName} {
		server.fetchShared(t, server.token, path, http.StatusOK) // which fills the caches
		server.fetchShared(t, token, path, http.StatusUnauthorized)
	}
	server.fetchShared(t, signToken("other", "1.3-1.5"), "/1/0/3.m4s", http.StatusUnauthorized)
	server.fetchShared(t, token, "/clip-1.3-1.5/"+FileName+"?first=0&last=9", http.StatusBadRequest)
	server.fetchShared(t, server.token, "/clip-1.5-1.3/"+FileName, http.StatusBadRequest)
	server.fetchShared(t, server.token, "/clip-1.50-1.60/"+FileName, http.StatusNotFound)
	unlimited, err := server.Keys.SignToken(auth.ScopeClip, "shop", time.Now(), time.Hour)
	requireNoError(t, err)
	server.fetchShared(t, unlimited, "/1/0/3.m4s", http.StatusUnauthorized)
	server.token = token
	server.fetch(t, "", http.StatusUnauthorized)
}

// serverParent passes reads to another server, unless it is down.
type serverParent struct {
	*testServer
	isDown bool
}

func (p *serverParent) readIndex(ctx context.Context, request history.IndexRequest) *history.IndexAnswer {
	if p.isDown {
		return nil
	}
	request.Token = p.token
	return p.readIndexForChild(ctx, request)
}

func (p *serverParent) readCached(ctx context.Context, request history.CachedRequest) (*segment.Segment, error) {
	if p.isDown {
		return nil, nil
	}
	request.Token = p.token
	return p.readForChild(ctx, request)
}

func TestChildDoesNotReadTheHallsAroundAFullSiteLink(t *testing.T) {
	source := newPagedHall(t, 10)
	testutil.RunInBubble(t, func(t *testing.T) {
		central, edge := &serverParent{testServer: newTestServer(t, 1e9, source)}, newTestServer(t, 1e9, source)
		defer time.Sleep(time.Hour) // until the servers' timers have run
		edge.findParent = func(segmentKey) parent { return central }
		central.Ledger.(*testLedger).limit.Store(0)
		edge.fetchShared(t, edge.token, "/1/0/0.m4s", http.StatusOK) // on credit
		edge.fetchShared(t, edge.token, "/1/0/1.m4s", http.StatusServiceUnavailable)
		edge.fetchShared(t, edge.token, "/1/0/0.m4s", http.StatusOK)
		readCount := source.readCount
		time.AfterFunc(time.Minute, func() {
			source.mutex.Lock()
			defer source.mutex.Unlock()
			if source.readCount > readCount+1 { // the header of the first segment
				t.Errorf("a download has read %d segments", source.readCount-readCount)
			}
			central.Ledger.(*testLedger).limit.Store(1e9)
		})
		edge.fetchShared(t, edge.token, "/1/"+FileName, http.StatusOK)
		edge.fetchShared(t, edge.token, "/1/0/1.m4s", http.StatusOK)
	})
}

func TestChildrenShareTheirParentsReadsAndLearnOfADeletion(t *testing.T) {
	sets, _ := packageClip(t)
	source := &countingHall{memoryHall: &memoryHall{sets: sets, absence: history.NotYet}}
	central := &serverParent{testServer: startServer(t, 1e9, source)}
	var edges []*testServer
	for range 3 {
		edge := startServer(t, 1e9, source)
		edge.findParent = func(segmentKey) parent { return central }
		edges = append(edges, edge)
	}
	for index, expectedCount := range []int64{1, 4} {
		for _, edge := range edges {
			edge.fetch(t, fmt.Sprintf("/1/0/%d.m4s", index), http.StatusOK)
		}
		if count := source.payloadCount.Load(); count != expectedCount {
			t.Errorf("the hall has sent %d payloads, expected %d", count, expectedCount)
		}
		central.isDown = !central.isDown
	}
	source.isDeleted.Store(true)
	edges[0].fetch(t, "/1/0/0.m4s", http.StatusNotFound)
}

// frozenHall answers nothing.
type frozenHall struct{ hall }

func (*frozenHall) listBroadcasts(ctx context.Context, _ string, _, _ uint32) (history.Listing, error) {
	<-ctx.Done()
	return history.Listing{}, ctx.Err()
}

func (*frozenHall) listOutlines(ctx context.Context, _ string, _, _ segment.Sequence) ([]history.Outline, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (*frozenHall) readSegments(
	ctx context.Context, _ string, _, _ segment.Sequence, _ history.Renditions,
) ([]history.Result, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFrozenHallDelaysARequestOnlyUntilTheOtherIsAsked(t *testing.T) {
	source := newPagedHall(t, 10)
	testutil.RunInBubble(t, func(t *testing.T) {
		server := newTestServer(t, 1e9, &frozenHall{}, source)
		defer time.Sleep(time.Hour) // until the server's timers have run
		for _, path := range []string{"/show-1/" + EventName, "/1/0/3.m4s", "/show-1/" + EventName} {
			source.change(func() { source.count++ })
			start := time.Now()
			if server.fetchShared(t, server.token, path, http.StatusOK); time.Since(start) > 2*time.Second {
				t.Errorf("%s took %v", path, time.Since(start))
			}
		}
	})
}
