package replay

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// countingHall counts the payloads that it sends, and has nothing once isDeleted.
type countingHall struct {
	*memoryHall
	payloadCount atomic.Int64
	isDeleted    atomic.Bool
}

func (h *countingHall) readSegments(
	ctx context.Context, stream string, first, last segment.Sequence, renditions history.Renditions,
) ([]history.Result, error) {
	if h.isDeleted.Load() {
		return []history.Result{{First: first, Last: last, Availability: history.Gone}}, nil
	}
	if renditions != history.HeadersOnly {
		h.payloadCount.Add(int64(last-first) + 1)
	}
	return h.memoryHall.readSegments(ctx, stream, first, last, renditions)
}

func (h *countingHall) listBroadcasts(ctx context.Context, stream string, _, epoch uint32) (history.Listing, error) {
	if h.isDeleted.Load() {
		return history.Listing{CaughtUp: true}, nil
	}
	return h.memoryHall.listBroadcasts(ctx, stream, 0, epoch)
}

func TestCrowdReadsEachSegmentOnceAndKeepsItsOwnTokens(t *testing.T) {
	const playerCount = 100
	sets, _ := packageClip(t)
	source := &countingHall{memoryHall: &memoryHall{sets: sets, absence: history.NotYet}}
	server := startServer(t, 1e9, source)
	server.PublicURL = strings.TrimSuffix(server.url, FormatListPath("shop"))
	var segmentCount atomic.Int64
	var fetchAll func(url, token string)
	fetchAll = func(url, token string) {
		response, err := http.Get(url)
		if err != nil {
			t.Error(err)
			return
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK || !strings.Contains(url, token) {
			t.Errorf("%s: got %d and %v, expected 200 and the player's token", url, response.StatusCode, err)
		} else if !strings.Contains(url, ".m3u8") {
			segmentCount.Add(1)
			return
		}
		for line := range strings.Lines(string(body)) {
			if next, err := response.Request.URL.Parse(strings.TrimSpace(line)); err == nil && line[0] != '#' {
				fetchAll(next.String(), token)
			}
		}
	}
	var players sync.WaitGroup
	for index := range time.Duration(playerCount) {
		token, err := server.Keys.SignToken(auth.ScopeReplay, "shop", time.Now(), time.Hour+index*time.Second)
		requireNoError(t, err)
		players.Go(func() { fetchAll(server.url+"/latest/"+MultivariantName+"?token="+token, token) })
	}
	players.Wait()
	if count := int64(len(sets)); source.payloadCount.Load() != count || segmentCount.Load() != playerCount*count {
		t.Errorf("the hall sent %d payloads for %d downloads, expected %d for %d",
			source.payloadCount.Load(), segmentCount.Load(), count, playerCount*count)
	}
	source.isDeleted.Store(true)
	server.fetch(t, "/1/0/0.m4s", http.StatusNotFound)
	server.fetch(t, "/latest/"+PlaylistName, http.StatusNotFound)
}

func TestRequestNeverJoinsACallThatHasStarted(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		var group batchGroup[string, int64]
		var callCount atomic.Int64
		call := func(ctx context.Context) (int64, error) {
			number := callCount.Add(1)
			time.Sleep(time.Second)
			return number, ctx.Err()
		}
		var requests sync.WaitGroup
		request := func(ctx context.Context, expected int64, expectedError error) {
			requests.Go(func() {
				number, err := group.runShared(ctx, "key", call)
				if number != expected || !errors.Is(err, expectedError) {
					t.Errorf("got call %d and %v, expected %d and %v", number, err, expected, expectedError)
				}
			})
			synctest.Wait()
		}
		leaving, cancel := context.WithCancel(t.Context())
		request(t.Context(), 1, nil)
		request(leaving, 0, context.Canceled)
		request(t.Context(), 2, nil)
		request(t.Context(), 2, nil)
		cancel()
		requests.Wait()
		if synctest.Wait(); len(group.next) != 0 || callCount.Load() != 2 {
			t.Errorf("the group keeps %d keys after %d calls, expected 0 after 2", len(group.next), callCount.Load())
		}
	})
}

func TestCacheIsBoundedInSizeAndTime(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		var cache cache[segmentKey, segment.Segment]
		stored := &segment.Segment{Payload: make([]byte, cacheSize/4)}
		getKey := func(index int) segmentKey { return segmentKey{rendition: index} }
		getSize := func() int {
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			return cache.size
		}
		for index := range 10 {
			cache.setValue(getKey(index), stored, len(stored.Payload))
			if cache.findValue(getKey(0)) == nil || getSize() > cacheSize {
				t.Fatalf("with %d bytes, the cache exceeds its size or lacks the segment that is in use", getSize())
			}
		}
		time.Sleep(cacheTimeout + time.Second)
		if cache.findValue(getKey(0)) != nil || getSize() != 0 {
			t.Errorf("the cache has %d bytes after its timeout", getSize())
		}
	})
}

func TestSegmentIsRefusedWhileTheBacklogIsLong(t *testing.T) {
	sets, _ := packageClip(t)
	server := startServer(t, 1e6, &memoryHall{sets: sets, absence: history.NotYet})
	server.backlog.addResponse(make([]byte, 2e6), 1)
	server.fetch(t, "/1/0/0.m4s", http.StatusOK)
	for range maxShortRequestCount {
		server.backlog.addResponse(make([]byte, 1), 1)
	}
	server.fetch(t, "/1/0/0.m4s", http.StatusServiceUnavailable)
}
