package replay

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// observedHall counts the payloads that it delivers. A test can replace its contents between or during requests.
type observedHall struct {
	hall                       // nil: it is not asked about dates
	current                    atomic.Pointer[hall]
	payloadCount, payloadBytes atomic.Int64
	afterRead                  func()
}

func newObservedHall(contents hall) *observedHall {
	h := &observedHall{afterRead: func() {}}
	h.setContents(contents)
	return h
}

func (h *observedHall) setContents(contents hall) { h.current.Store(&contents) }

func (h *observedHall) readSegments(ctx context.Context, stream string, first, last segment.Sequence, renditions history.Renditions) ([]history.Result, error) {
	defer h.afterRead()
	results, err := (*h.current.Load()).readSegments(ctx, stream, first, last, renditions)
	for _, result := range results {
		if result.Set != nil && renditions != history.HeadersOnly {
			h.payloadCount.Add(1)
			h.payloadBytes.Add(int64(len(result.Set[0].Payload)))
		}
	}
	return results, err
}

func (h *observedHall) listBroadcasts(
	ctx context.Context, stream string, _, highestEpoch uint32,
) (history.Listing, error) {
	listing, err := (*h.current.Load()).listBroadcasts(ctx, stream, 0, highestEpoch)
	listing.Broadcasts = slices.DeleteFunc(listing.Broadcasts, func(info history.BroadcastInfo) bool { return info.SegmentCount == 0 })
	return listing, err
}

// fetchRange returns the file of epoch 1 without its first byte.
func (s *testServer) fetchRange(t *testing.T) []byte {
	request, _ := http.NewRequest(http.MethodGet, s.url+"/1/"+FileName+"?token="+s.token, nil)
	request.Header.Set("Range", "bytes=1-")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusPartialContent {
		t.Errorf("got %s and error %v, expected 206", response.Status, err)
	}
	return body
}

func TestRangeHasSegmentsStoredAfterAnEarlierRequest(t *testing.T) {
	sets, _ := packageClip(t)
	h := newObservedHall(nil)
	server := startServer(t, 1e9, h)
	for _, stored := range []memoryHall{
		{sets: sets[:6], missing: []uint32{0, 2, 3}}, {sets: sets[:6], missing: []uint32{0, 2}}, {sets: sets, missing: []uint32{2, 6}}, {sets: sets},
	} {
		stored.absence = history.NotYet
		h.setContents(&stored)
		whole, err := server.fetch(t, "/1/"+FileName, http.StatusOK)
		requireNoError(t, err)
		if body := server.fetchRange(t); !bytes.Equal(body, whole[1:]) {
			t.Errorf("%d segments without %v: the range has %d bytes, expected %d", len(stored.sets), stored.missing, len(body), len(whole)-1)
		}
	}
}

func TestRangeRequestsShareOneIndexOfAGrowingRecording(t *testing.T) {
	const requestCount = 4
	sets, _ := packageClip(t)
	h := newObservedHall(nil)
	server := startServer(t, 1e9, h)
	expectedCount := len(sets)
	for _, segmentCount := range []int{6, len(sets)} {
		h.setContents(&memoryHall{sets: sets[:segmentCount], absence: history.NotYet})
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() { server.fetchRange(t) })
		}
		requests.Wait()
		expectedCount += requestCount * segmentCount
	}
	if count := int(h.payloadCount.Load()); count != expectedCount {
		t.Errorf("the hall delivered %d payloads, expected %d: those of the responses, and each once for the index", count, expectedCount)
	}
}

func TestReadsFromOriginsKeepToTheSpareRate(t *testing.T) {
	sets, _ := packageClip(t)
	largestSize := 0
	for _, set := range sets {
		largestSize = max(largestSize, len(set[0].Payload))
	}
	spareRate := float64(10 * largestSize)
	h := newObservedHall(&memoryHall{sets: sets, absence: history.NotYet})
	server := startServer(t, spareRate, h)
	start := time.Now()
	h.afterRead = func() {
		if size, limit := h.payloadBytes.Load(), time.Since(start).Seconds()*spareRate+float64(2*largestSize); float64(size) > limit {
			t.Errorf("the hall has delivered %d bytes, expected at most %.0f", size, limit)
		}
	}
	server.fetchRange(t)
}

func TestDeletionAbortsADownload(t *testing.T) {
	sets, _ := packageClip(t)
	for _, maxCachedSize := range []uint64{0, maxCachedFileSize} {
		h := newObservedHall(&memoryHall{sets: sets, absence: history.NotYet})
		h.afterRead = func() {
			if h.payloadCount.Load() > 0 {
				h.setContents(&memoryHall{absence: history.Gone})
			}
		}
		server := startServer(t, 1e9, h)
		server.maxCachedFileSize = maxCachedSize
		if file, err := server.fetch(t, "/1/"+FileName, http.StatusOK); err == nil {
			t.Errorf("with files cached up to %d bytes, the download ended normally after %d", maxCachedSize, len(file))
		}
	}
}

func TestEachKeyframeHasItsParameterSetsIfTheyChange(t *testing.T) {
	samples, err := media.ReadAllSamples(clip.File)
	requireNoError(t, err)
	isVideo := func(sample media.Sample) bool { return sample.Config.Kind == media.Video }
	firstSets, firstConfig := packageSamples(t, samples), samples[slices.IndexFunc(samples, isVideo)].Config
	const levelOffset, spsLevelOffset = 3, 11
	secondConfig := *firstConfig
	secondConfig.Record = slices.Clone(firstConfig.Record)
	secondConfig.Record[levelOffset]++
	secondConfig.Record[spsLevelOffset]++
	for index := range samples {
		if isVideo(samples[index]) {
			samples[index].Config = &secondConfig
		}
	}
	server := startServer(t, 1e9, &epochHall{{sets: firstSets}, {sets: packageSamples(t, samples), start: 10 * time.Second}})
	file, err := server.fetch(t, "/latest/"+FileName, http.StatusOK)
	requireNoError(t, err)
	pictures, err := media.ReadAllSamples(file)
	requireNoError(t, err)
	pictures = slices.DeleteFunc(pictures, func(sample media.Sample) bool { return !isVideo(sample) || !sample.Keyframe })
	if len(pictures) < 4 {
		t.Fatalf("the file has %d keyframes, expected several in each epoch", len(pictures))
	}
	for index, picture := range pictures {
		config := []*media.Config{firstConfig, &secondConfig}[2*index/len(pictures)]
		if !bytes.Contains(picture.Data, media.InsertParameterSets(config, nil)) {
			t.Errorf("the keyframe at %v lacks its parameter sets", picture.DecodeTime)
		}
	}
}

// annotatedHall adds what a hall knows of the cluster to its listings.
type annotatedHall struct {
	*memoryHall
	mayLackRecords bool
	shardEpochs    []uint32
}

func (h *annotatedHall) listBroadcasts(
	ctx context.Context, stream string, _, highestEpoch uint32,
) (history.Listing, error) {
	listing, err := h.memoryHall.listBroadcasts(ctx, stream, 0, highestEpoch)
	listing.MayLackRecords, listing.ShardEpochs = h.mayLackRecords, h.shardEpochs
	return listing, err
}

func TestHallThatMissedTrafficNeedsItsPeer(t *testing.T) {
	sets, _ := packageClip(t)
	behind := &annotatedHall{memoryHall: &memoryHall{sets: sets[:2], absence: history.NotYet}, mayLackRecords: true}
	alone := startServer(t, 1e9, behind, &memoryHall{isDown: true})
	withPeer := startServer(t, 1e9, behind, &annotatedHall{memoryHall: &memoryHall{sets: sets, absence: history.NotYet}, mayLackRecords: true})
	for _, path := range []string{"", "/1/" + FileName, "/1/" + PlaylistName, "/1/0/5.m4s"} {
		alone.fetch(t, path, http.StatusServiceUnavailable)
		withPeer.fetch(t, path, http.StatusOK)
	}
	alone.fetch(t, "/1/0/1.m4s", http.StatusOK)
}

func TestStaleShardTableHidesNoRecording(t *testing.T) {
	sets, _ := packageClip(t)
	server := startServer(t, 1e9, &annotatedHall{memoryHall: &memoryHall{sets: sets, absence: history.NotYet}, shardEpochs: []uint32{7}})
	for _, path := range []string{"", "/latest/" + FileName, "/7/" + FileName, "/7/0/99.m4s"} {
		server.fetch(t, path, http.StatusServiceUnavailable)
	}
	server.fetch(t, "/1/"+FileName, http.StatusOK)
}

func TestEpochNeedsOnlyItsOwnShard(t *testing.T) {
	sets, _ := packageClip(t)
	server := startServer(t, 1e9)
	server.listShards = func(string) []storedShard {
		return []storedShard{{halls: []hall{&memoryHall{isDown: true}}}, {firstEpoch: 2, halls: []hall{&epochHall{{}, {sets: sets}}}}}
	}
	checkPictureCount(t, server, "/2/"+FileName, 30*len(sets))
	server.fetch(t, "/1/"+FileName, http.StatusServiceUnavailable)
}
