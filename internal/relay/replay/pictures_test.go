package replay

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/still"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (epochHall) readPicture(context.Context, history.PictureRequest) (history.Picture, error) {
	return history.Picture{}, errors.ErrUnsupported
}

// liveHall has a new picture every 8 s, until isOffAir.
type liveHall struct {
	hall
	isOffAir  atomic.Bool
	readCount atomic.Int32
}

func (h *liveHall) readPicture(_ context.Context, request history.PictureRequest) (history.Picture, error) {
	if h.readCount.Add(1); h.isOffAir.Load() {
		return history.RefusePicture(wire.CodeUnknownStream, "not on air"), nil
	}
	captureTime := time.Now().Truncate(8 * time.Second)
	picture := history.Picture{
		ID:  history.PictureID{Sequence: segment.NewSequence(1, 0), CaptureTime: captureTime.UnixMicro()},
		Age: time.Since(captureTime), Lifetime: history.ConfirmationLifetime,
	}
	if picture.ID != request.Known {
		picture.File = []byte("frames")
	}
	return picture, nil
}

type countingThumbnailer struct {
	count      atomic.Int32
	extraDelay time.Duration
}

func (c *countingThumbnailer) MakeJPEG(context.Context, []byte, int) ([]byte, error) {
	c.count.Add(1)
	time.Sleep(20*time.Millisecond + c.extraDelay)
	return []byte("jpeg"), nil
}

// childLink is a relay as another one sees it.
type childLink struct {
	server   *Server
	isSilent bool
}

func (l childLink) readPicture(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	if l.isSilent {
		<-ctx.Done()
		return history.Picture{}, ctx.Err()
	}
	return l.server.readPictureForChild(ctx, request)
}

// pictureTree is edges that get their pictures from one central relay.
type pictureTree struct {
	hall        liveHall
	thumbnailer countingThumbnailer
	central     *testServer
	edges       []*testServer
}

func runWithPictureTree(t *testing.T, test func(*testing.T, *pictureTree)) {
	testutil.RunInBubble(t, func(t *testing.T) {
		tree := &pictureTree{}
		central := newTestServer(t, 1e9, &tree.hall)
		tree.central, central.Thumbnailer = central, &tree.thumbnailer
		central.pictures.listOwners = func(history.PictureSubject) []pictureOwner {
			return []pictureOwner{central.Server}
		}
		for range 3 {
			edge := newTestServer(t, 1e9)
			edge.CheckAccess = func(string, string) *wire.Refusal { return nil }
			edge.pictures.listOwners = func(history.PictureSubject) []pictureOwner {
				return []pictureOwner{childLink{server: central.Server}}
			}
			tree.edges = append(tree.edges, edge)
		}
		test(t, tree)
		time.Sleep(2 * cacheTimeout) // until the caches' timers have fired
	})
}

func (s *testServer) requestPicture(path string, header ...string) *httptest.ResponseRecorder {
	response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/streams/shop/"+path, nil)
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	s.playerHandler.Handler.ServeHTTP(response, request)
	return response
}

func TestCrowdSharesEachThumbnailWithinItsMaxAge(t *testing.T) {
	runWithPictureTree(t, func(t *testing.T, tree *pictureTree) {
		const duration = 32 * time.Second
		var clients sync.WaitGroup
		for index := range 60 {
			clients.Go(func() {
				time.Sleep(time.Duration(index) * 7 * time.Millisecond)
				for start := time.Now(); time.Since(start) < duration; time.Sleep(430 * time.Millisecond) {
					response := tree.edges[index%len(tree.edges)].requestPicture(ThumbnailName)
					captureTime, _ := time.Parse(time.RFC3339, response.Header().Get(CaptureTimeHeader))
					_, seconds, _ := strings.Cut(response.Header().Get("Cache-Control"), "max-age=")
					maxAge, _ := time.ParseDuration(seconds + "s")
					if age := time.Since(captureTime); response.Body.String() != "jpeg" ||
						age+maxAge > history.MaxPictureAge {
						t.Errorf("got %q, which is %v old and may be kept for %v", response.Body, age, maxAge)
					}
				}
			})
		}
		clients.Wait()
		if decodeCount, readCount := tree.thumbnailer.count.Load(), tree.hall.readCount.Load(); decodeCount > 5 ||
			readCount > 17 {
			t.Errorf("%v took %d decodings and %d reads, expected at most 5 and 17", duration, decodeCount, readCount)
		}
	})
}

func TestThumbnailThatIsDecodedTooLateIsRefused(t *testing.T) {
	runWithPictureTree(t, func(t *testing.T, tree *pictureTree) {
		tree.thumbnailer.extraDelay = 4 * time.Second
		time.Sleep(7 * time.Second)
		// The first picture is then 11 s old, and the second 7 s.
		for _, expected := range []int{http.StatusServiceUnavailable, http.StatusOK} {
			if response := tree.edges[0].requestPicture(ThumbnailName); response.Code != expected {
				t.Errorf("got %d %s, expected %d", response.Code, response.Body, expected)
			}
		}
	})
}

func TestPictureEndsWithItsShow(t *testing.T) {
	runWithPictureTree(t, func(t *testing.T, tree *pictureTree) {
		requireStatus := func(edge *testServer, name string, expected int) {
			t.Helper()
			if response := edge.requestPicture(name); response.Code != expected {
				t.Errorf("%s: got %d %s, expected %d", name, response.Code, response.Body, expected)
			}
		}
		for _, name := range []string{ThumbnailName, PreviewName} {
			tree.hall.isOffAir.Store(false)
			requireStatus(tree.edges[0], name, http.StatusOK)
			tree.hall.isOffAir.Store(true)
			// The owner's copy gives another edge only the rest of its lifetime.
			time.Sleep(history.ConfirmationLifetime - 100*time.Millisecond)
			requireStatus(tree.edges[1], name, http.StatusOK)
			tree.edges[2].GetView = func() *topology.View {
				return &topology.View{Terminated: map[string]uint32{"shop": 1}}
			}
			requireStatus(tree.edges[2], name, http.StatusNotFound)
			time.Sleep(100 * time.Millisecond)
			requireStatus(tree.edges[1], name, http.StatusNotFound)
		}
	})
}

func TestNextOwnerReplacesOneThatFails(t *testing.T) {
	runWithPictureTree(t, func(t *testing.T, tree *pictureTree) {
		withoutFFmpeg, full := newTestServer(t, 1e9, &tree.hall), newTestServer(t, 0, &tree.hall)
		for index, first := range []childLink{{isSilent: true}, {server: withoutFFmpeg.Server}, {server: full.Server}} {
			tree.edges[index].pictures.listOwners = func(history.PictureSubject) []pictureOwner {
				return []pictureOwner{first, childLink{server: tree.central.Server}}
			}
			if response := tree.edges[index].requestPicture(ThumbnailName); response.Code != http.StatusOK {
				t.Errorf("owner %d: got %d %s", index, response.Code, response.Body)
			}
		}
	})
}

func TestPictureRequests(t *testing.T) {
	runWithPictureTree(t, func(t *testing.T, tree *pictureTree) {
		edge := tree.edges[0]
		tag := edge.requestPicture(ThumbnailName).Header().Get("ETag")
		for _, test := range []struct {
			path           string
			header         []string
			expectedStatus int
			expectedText   string
		}{
			{ThumbnailName, []string{"If-None-Match", tag}, http.StatusNotModified, ""},
			{PreviewName, []string{"Range", "bytes=0-1"}, http.StatusPartialContent, "fr"},
			{ThumbnailName + "?size=huge", nil, http.StatusBadRequest, "expected small"},
			{ThumbnailName + "?time=2027-01-08T06:50:30Z", nil, http.StatusBadRequest, "does not take time"},
			{"broadcasts/latest/" + ThumbnailName, nil, http.StatusUnauthorized, "replay"},
			{"recordings/" + edge.token + "/latest/" + PreviewName + "?time=now", nil, http.StatusBadRequest,
				"time is"},
			{"recordings/" + edge.token + "/latest/" + PreviewName + "?first=1", nil, http.StatusBadRequest, "first"},
		} {
			response := edge.requestPicture(test.path, test.header...)
			if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
				t.Errorf("%.60s: got %d %s, expected %d", test.path, response.Code, response.Body, test.expectedStatus)
			}
		}
		edge.GetSpareRate = func() float64 { return 0 }
		if response := edge.requestPicture(ThumbnailName); response.Header().Get("Retry-After") == "" {
			t.Errorf("a full relay answers %d without a hint", response.Code)
		}
	})
}

func TestOwnerVerifiesTheTokenOfARecordedPicture(t *testing.T) {
	sets, pictures := packageClip(t)
	owner := newTestServer(t, 1e9, &memoryHall{sets: sets, absence: history.NotYet})
	span := func(first, last uint32) segment.Span {
		return segment.Span{First: segment.NewSequence(1, first), Last: segment.NewSequence(1, last)}
	}
	clipToken, err := owner.Keys.SignClipToken("shop", span(1, 4).String(), time.Now(), time.Hour)
	requireNoError(t, err)
	for _, test := range []struct {
		token         string
		span          segment.Span
		expectedIndex int // in pictures, or -1 for a refusal
	}{
		{owner.token, span(0, 4), 0}, {"", span(0, 4), -1}, {clipToken, span(0, 4), -1},
		{clipToken, span(1, 4), 90}, {clipToken, span(1, 2), -1}, {clipToken, span(3, 4), -1},
	} {
		subject := history.PictureSubject{Stream: "shop", Target: segment.NewSequence(1, 2), Span: test.span}
		picture, err := owner.readPictureForChild(t.Context(),
			history.PictureRequest{PictureSubject: subject, Token: test.token})
		requireNoError(t, err)
		index := -1
		if samples, err := still.ParseFile(picture.File); err == nil {
			index = slices.IndexFunc(pictures, func(data string) bool {
				return strings.HasSuffix(string(samples[0].Data), data)
			})
		}
		if index != test.expectedIndex {
			t.Errorf("span %v: got picture %d and %v, expected %d", test.span, index, picture.Refusal,
				test.expectedIndex)
		}
	}
}

func TestAllRelaysAgreeOnTheOwners(t *testing.T) {
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	for _, id := range []string{"central-1", "central-2-ffmpeg", "edge-1-ffmpeg", "edge-2", "cloud-1-ffmpeg-dead"} {
		tier, _, _ := strings.Cut(id, "-")
		view.Nodes[id] = &topology.Node{
			ID: id, Address: id, Tier: topology.Tier(tier), State: topology.StateActive,
			HasFFmpeg: strings.Contains(id, "ffmpeg"), Alive: !strings.Contains(id, "dead"),
		}
	}
	pool := &originPool{getView: func() *topology.View { return view }, byAddress: map[string]*origin{}}
	listIDs := func(selfID string, subject history.PictureSubject) (ids []string) {
		for _, owner := range pool.listOwners(selfID, &origin{address: selfID}, subject) {
			ids = append(ids, owner.(*origin).address)
		}
		return ids
	}
	thumbnail, preview := history.PictureSubject{Stream: "shop", Side: 640, IsJPEG: true},
		history.PictureSubject{Stream: "shop"}
	for id := range view.Nodes {
		if ids := listIDs(id, thumbnail); !slices.Equal(ids, []string{"central-2-ffmpeg", "edge-1-ffmpeg"}) {
			t.Errorf("%s asks %v for a thumbnail", id, ids)
		}
		if ids := listIDs(id, preview); len(ids) != 2 || !slices.Equal(ids, listIDs("edge-2", preview)) {
			t.Errorf("%s asks %v for a preview", id, ids)
		}
	}
}
