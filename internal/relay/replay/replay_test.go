package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var testBroadcast = segment.Broadcast{Epoch: 1, Format: segment.FormatFMP4, Renditions: []segment.Rendition{{Name: "360p", Bitrate: 1e6}}}

var requireNoError = testutil.RequireNoError

// packageClip returns the clip as 8 segments of 30 pictures. Only the pictures 0, 90 and 180 are marked as keyframes.
func packageClip(t testing.TB) (sets []segment.Set, pictures []string) {
	samples, err := media.ReadAllSamples(clip.File)
	requireNoError(t, err)
	for index := range samples {
		if sample := &samples[index]; sample.Config.Kind == media.Video {
			sample.Keyframe, pictures = len(pictures)%90 == 0, append(pictures, string(sample.Data))
		}
	}
	return packageSamples(t, samples), pictures
}

func packageSamples(t testing.TB, samples []media.Sample) (sets []segment.Set) {
	var packager media.Packager
	var chunks []media.Chunk
	for _, sample := range samples {
		added, err := packager.Add(sample)
		requireNoError(t, err)
		chunks = append(chunks, added...)
	}
	cutter := segment.NewCutter(testBroadcast)
	for _, chunk := range append(chunks, packager.Flush()...) {
		chunk.Anchor.Index = uint32(len(sets))
		prefixes, err := cutter.Cut(&chunk.Chunk)
		set := prefixes.GetSet()
		if requireNoError(t, err); set != nil {
			sets = append(sets, set)
		}
	}
	return sets
}

// memoryHall has sets, except those in missing, for which it answers absence.
type memoryHall struct {
	hall    // nil: it is not asked about dates
	sets    []segment.Set
	missing []uint32
	absence history.Availability
	isDown  bool
}

func (h *memoryHall) readSegments(_ context.Context, _ string, first, last segment.Sequence, _ history.Renditions) (results []history.Result, err error) {
	if h.isDown {
		return nil, errors.New("the hall is down")
	}
	for sequence := first; sequence <= last; sequence++ {
		result := history.Result{First: sequence, Last: sequence, Availability: h.absence}
		if index := sequence.Index(); int(index) < len(h.sets) && !slices.Contains(h.missing, index) {
			result.Availability, result.Set = history.Present, h.sets[index]
		}
		results = append(results, result)
	}
	return results, nil
}

func (h *memoryHall) listBroadcasts(context.Context, string, uint32, uint32) (history.Listing, error) {
	if h.isDown {
		return history.Listing{}, errors.New("the hall is down")
	}
	info := history.BroadcastInfo{Broadcast: testBroadcast, SegmentCount: len(h.sets), LastIndex: uint32(len(h.sets) - 1)}
	return history.Listing{Broadcasts: []history.BroadcastInfo{info}, CaughtUp: h.absence != history.Unknown}, nil
}

type testServer struct {
	*Server
	url, token string
}

func newTestServer(t *testing.T, spareRate float64, halls ...hall) *testServer {
	directory := filepath.Join(t.TempDir(), "keys")
	requireNoError(t, auth.CreateKeys(directory))
	keys, err := auth.LoadRoleKeys(directory, topology.RoleAdmin)
	requireNoError(t, err)
	token, err := keys.SignToken(auth.ScopeReplay, "shop", time.Now(), time.Hour)
	requireNoError(t, err)
	server := NewServer(Options{
		Keys: keys, GetView: func() *topology.View { return nil }, Logger: slog.New(slog.DiscardHandler),
		GetSpareRate: func() float64 { return spareRate }, CountKeptConnections: func() int { return 0 },
		Ledger: newTestLedger(4 * spareRate),
	})
	server.maxCachedFileSize = 0 // a test's recording stands for a long one
	server.listShards = func(string) []storedShard { return []storedShard{{halls: slices.Clone(halls)}} }
	return &testServer{Server: server, token: token}
}

func startServer(t *testing.T, spareRate float64, halls ...hall) *testServer {
	server := newTestServer(t, spareRate, halls...)
	listener := httptest.NewServer(server.playerHandler.Handler)
	t.Cleanup(listener.Close)
	server.url = listener.URL + FormatListPath("shop")
	return server
}

// fetch returns the error of a body that was cut off.
func (s *testServer) fetch(t *testing.T, path string, expectedStatus int) ([]byte, error) {
	t.Helper()
	request, err := http.NewRequest(http.MethodGet, s.url+path, nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+s.token)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus {
		t.Fatalf("%s: got status %d and body %.200s, expected %d", path, response.StatusCode, body, expectedStatus)
	}
	return body, err
}

func TestFileHasExactlyTheDecodablePictures(t *testing.T) {
	sets, pictures := packageClip(t)
	newHall := func(absence history.Availability, missing ...uint32) *memoryHall {
		return &memoryHall{sets: sets, absence: absence, missing: missing}
	}
	for _, test := range []struct {
		name, query string
		halls       []hall
		expected    []string // nil for a download that must fail
	}{
		{"whole", "", []hall{newHall(history.NotYet)}, pictures},
		{"range after its keyframe", "?first=5&last=5", []hall{newHall(history.NotYet)}, pictures[90:180]},
		{"keyframe expired", "?first=1", []hall{newHall(history.Gone, 0)}, pictures[90:]},
		{"hole", "", []hall{newHall(history.NotYet, 1)}, slices.Concat(pictures[:30], pictures[90:])},
		{"first hall down", "", []hall{&memoryHall{isDown: true}, newHall(history.NotYet)}, pictures},
		{"each hall has a part", "", []hall{newHall(history.NotYet, 1, 6), newHall(history.Unknown, 0, 5)}, pictures},
		{"first hall lacks the end", "", []hall{&memoryHall{sets: sets[:2], absence: history.NotYet}, newHall(history.NotYet)}, pictures},
		{"no hall vouches for a hole", "", []hall{newHall(history.Unknown, 6), newHall(history.Unknown, 6)}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := startServer(t, 1e9, test.halls...)
			file, err := server.fetch(t, "/latest/"+FileName+test.query, http.StatusOK)
			if (err != nil) != (test.expected == nil) {
				t.Fatalf("the download ended with error %v", err)
			} else if err != nil {
				return
			}
			samples, err := media.ReadAllSamples(file)
			requireNoError(t, err)
			var actual []string
			for _, sample := range samples {
				if sample.Config.Kind == media.Video {
					actual = append(actual, string(sample.Data))
				}
			}
			// The first keyframe has gained the parameter sets.
			if !slices.EqualFunc(actual, test.expected, strings.HasSuffix) || samples[0].DecodeTime > 50*time.Millisecond {
				t.Errorf("got %d pictures from %v, expected %d from time 0", len(actual), samples[0].DecodeTime, len(test.expected))
			}
			if server.limiter.GetTotal() < float64(len(file)) {
				t.Errorf("%.0f of %d bytes were charged to the limiter of replays", server.limiter.GetTotal(), len(file))
			}
		})
	}
}

func TestPlaylistMarksHolesAndItsURLsWork(t *testing.T) {
	sets, _ := packageClip(t)
	server := startServer(t, 1e9, &memoryHall{sets: sets, absence: history.NotYet, missing: []uint32{2}})
	text, _ := server.fetch(t, "/1/"+PlaylistName+"?last=3", http.StatusOK)
	var paths []string
	for line := range strings.Lines(string(text)) {
		if _, path, found := strings.Cut(strings.TrimRight(line, "\"\n"), FormatListPath("shop")); found {
			paths = append(paths, path)
		}
	}
	if len(paths) != 4 || strings.Count(string(text), "#EXT-X-DISCONTINUITY\n") != 1 || !strings.HasSuffix(string(text), "#EXT-X-ENDLIST\n") {
		t.Fatalf("got the playlist\n%s", text)
	}
	payload, err := media.ParsePayload(sets[3][0].Payload)
	requireNoError(t, err)
	init, _ := server.fetch(t, paths[0], http.StatusOK)
	if fragments, _ := server.fetch(t, paths[3], http.StatusOK); !slices.Equal(init, payload.Init) || !slices.Equal(fragments, payload.Fragments) {
		t.Error("a resource differs from what is stored")
	}
}

func TestRefusals(t *testing.T) {
	sets, _ := packageClip(t)
	complete := &memoryHall{sets: sets, absence: history.NotYet}
	server := startServer(t, 1e9, complete)
	for path, status := range map[string]int{
		"/2/video.mp4": 404, "/0/video.mp4": 404, "/x/video.mp4": 400, "/1/video.mp4?first=99": 404, "/1/video.mp4?first=3&last=2": 400,
		"/1/video.mp4?rendition=4k": 400, "/1/index.m3u8?last=-1": 400, "/1/0/99.m4s": 404, "/1/1/0.m4s": 404, "/1/9/0.m4s": 400, "/1/0/4294967295.m4s": 400,
	} {
		server.fetch(t, path, status)
	}
	for range maxLongRequestCount {
		server.longSlots <- struct{}{}
	}
	server.fetch(t, "/1/video.mp4", http.StatusServiceUnavailable)
	server.fetch(t, "/1/0/0.m4s", http.StatusOK)
	server.token += "x"
	server.fetch(t, "", http.StatusUnauthorized)

	startServer(t, 0, complete).fetch(t, "/1/video.mp4", http.StatusServiceUnavailable)
	// An empty disk must not pass for a stream without broadcasts.
	startServer(t, 1e9, &memoryHall{isDown: true}, &memoryHall{absence: history.Unknown}).fetch(t, "", http.StatusServiceUnavailable)
}

func FuzzSelectRange(f *testing.F) {
	f.Add("first=3&last=9&rendition=360p", uint32(0), uint32(100))
	f.Fuzz(func(t *testing.T, rawQuery string, firstIndex, lastIndex uint32) {
		const limit = 50
		query, _ := url.ParseQuery(rawQuery)
		r, err := selectRange(&history.BroadcastInfo{Broadcast: testBroadcast, FirstIndex: firstIndex, LastIndex: lastIndex}, query, limit)
		if err == nil && (r.first > r.last || r.last-r.first >= limit || r.first.Index() < firstIndex || r.last.Index() > lastIndex || r.rendition != 0) {
			t.Fatalf("%q gave %+v", rawQuery, r)
		}
	})
}

// A broadcaster chooses the stored bytes, so no payload may crash the remuxer.
func FuzzRemux(f *testing.F) {
	sets, _ := packageClip(f)
	f.Add(sets[len(sets)-1][0].Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		m := remuxer{start: -1}
		if file, err := m.appendSegment(nil, &segment.Segment{Sequence: 1, Payload: payload}); err == nil {
			if _, err := media.ParsePayload(payload); err != nil || len(file) == 0 {
				t.Fatalf("got %d bytes from a payload with error %v", len(file), err)
			}
		}
	})
}

func TestRangesAreThoseOfTheWholeResource(t *testing.T) {
	sets, _ := packageClip(t)
	s := startServer(t, 1e9, &memoryHall{sets: sets, absence: history.NotYet, missing: []uint32{4}})
	for _, path := range []string{"/1/video.mp4?first=1&", "/1/0/2.m4s?"} {
		whole, err := s.fetch(t, path, http.StatusOK)
		requireNoError(t, err)
		size := len(whole)
		for header, expected := range map[string][]byte{
			"bytes=0-1": whole[:2], "bytes=-100": whole[size-100:], fmt.Sprintf("bytes=%d-", size/3): whole[size/3:], fmt.Sprintf("bytes=%d-", size): nil,
		} {
			request, _ := http.NewRequest(http.MethodGet, s.url+path+"token="+s.token, nil)
			request.Header.Set("Range", header)
			response, err := http.DefaultClient.Do(request)
			requireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			response.Body.Close()
			isRight := response.StatusCode == http.StatusPartialContent && slices.Equal(body, expected) || expected == nil && response.StatusCode == http.StatusRequestedRangeNotSatisfiable
			if err != nil || !isRight || !strings.HasSuffix(response.Header.Get("Content-Range"), fmt.Sprint("/", size)) {
				t.Errorf("%s with %s: got %s, %v and %d bytes; error %v", path, header, response.Status, response.Header, len(body), err)
			}
		}
	}
}
