package replay

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// indexCountingHall counts the reads of listings and outlines.
type indexCountingHall struct {
	*pagedHall
	indexReadCount atomic.Int64
}

func (h *indexCountingHall) listBroadcasts(
	ctx context.Context, stream string, lowestEpoch, highestEpoch uint32,
) (history.Listing, error) {
	h.indexReadCount.Add(1)
	return h.pagedHall.listBroadcasts(ctx, stream, lowestEpoch, highestEpoch)
}

func (h *indexCountingHall) listOutlines(
	ctx context.Context, stream string, first, last segment.Sequence,
) ([]history.Outline, error) {
	h.indexReadCount.Add(1)
	return h.pagedHall.listOutlines(ctx, stream, first, last)
}

func TestEdgesShareTheReadsOfAPlaylist(t *testing.T) {
	source := &indexCountingHall{pagedHall: newPagedHall(t, 100)}
	testutil.RunInBubble(t, func(t *testing.T) {
		const edgeCount, path = 20, "/latest/" + PlaylistName
		central := &serverParent{testServer: newTestServer(t, 1e9, source)}
		defer time.Sleep(time.Hour) // until the servers' timers have run
		expected := central.fetchShared(t, central.token, path, http.StatusOK).Body.String()
		readsPerPlaylist := source.indexReadCount.Swap(0)
		var edges []*testServer
		var requests sync.WaitGroup
		for range edgeCount {
			edge := newTestServer(t, 1e9, source)
			edge.findParent = func(segmentKey) parent { return central }
			edges = append(edges, edge)
			requests.Go(func() {
				if actual := edge.fetchShared(t, edge.token, path, http.StatusOK).Body.String(); actual != expected {
					t.Errorf("an edge has the playlist %.200q, expected %.200q", actual, expected)
				}
			})
		}
		requests.Wait()
		// A request joins no read that has started, so a crowd needs up to three of each.
		if count := source.indexReadCount.Load(); count > 3*readsPerPlaylist {
			t.Errorf("%d edges caused %d reads, expected at most %d", edgeCount, count, 3*readsPerPlaylist)
		}
		time.Sleep(documentLifetime)
		source.change(func() { source.count = 0 })
		edges[0].fetchShared(t, edges[0].token, path, http.StatusNotFound)
	})
}

func TestParentGivesNoIndexWithoutTheRight(t *testing.T) {
	central := newTestServer(t, 1e9, newPagedHall(t, 10))
	clip := segment.Span{First: segment.NewSequence(1, 2), Last: segment.NewSequence(1, 3)}
	clipToken, err := central.Keys.SignClipToken("shop", clip.String(), time.Now(), time.Hour)
	requireNoError(t, err)
	for _, request := range []history.IndexRequest{
		{Stream: "shop"},
		{Stream: "other", Token: central.token},
		{Stream: "shop", Token: clipToken, Span: segment.Span{First: clip.First, Last: clip.Last + 1}},
	} {
		if answer := central.readIndexForChild(t.Context(), request); answer != nil {
			t.Errorf("%+v was answered with %+v", request, answer)
		}
	}
	request := history.IndexRequest{Stream: "shop", Token: clipToken, Span: clip}
	if answer := central.readIndexForChild(t.Context(), request); answer == nil || len(answer.Outlines) != 2 {
		t.Errorf("the clip's own outlines are %+v, expected 2", answer)
	}
}

func TestDownloadsOfAShortFileShareItsSegments(t *testing.T) {
	sets, _ := packageClip(t)
	source := &countingHall{memoryHall: &memoryHall{sets: sets, missing: []uint32{4}, absence: history.NotYet}}
	expected, err := startServer(t, 1e9, source).fetch(t, "/1/"+FileName, http.StatusOK)
	requireNoError(t, err)
	source.payloadCount.Store(0)
	central := &serverParent{testServer: startServer(t, 1e9, source)}
	var edge *testServer
	const edgeCount = 3
	for range edgeCount {
		edge = startServer(t, 1e9, source)
		edge.maxCachedFileSize = maxCachedFileSize
		edge.findParent = func(segmentKey) parent { return central }
		if file, err := edge.fetch(t, "/1/"+FileName, http.StatusOK); err != nil || !bytes.Equal(file, expected) {
			t.Errorf("got %d bytes and %v, expected the %d of an uncached download", len(file), err, len(expected))
		}
	}
	const readsOfTheHole = 2 * edgeCount // by the parent, and then by the edge
	if count := int(source.payloadCount.Load()); count != len(sets)-1+readsOfTheHole {
		t.Errorf("the hall was asked for %d payloads, expected each of %d once, and the hole", count, len(sets)-1)
	}
	source.isDeleted.Store(true)
	edge.fetch(t, "/1/"+FileName, http.StatusNotFound)
}

// hangingHall answers no read of the stream "other".
type hangingHall struct{ *pagedHall }

func (h hangingHall) readSegments(
	ctx context.Context, stream string, first, last segment.Sequence, renditions history.Renditions,
) ([]history.Result, error) {
	if stream == "other" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return h.pagedHall.readSegments(ctx, stream, first, last, renditions)
}

func TestHangingReadsOfOneStreamLeaveSlotsToOthers(t *testing.T) {
	source := hangingHall{newPagedHall(t, 10)}
	testutil.RunInBubble(t, func(t *testing.T) {
		server := newTestServer(t, 1e9, source)
		defer time.Sleep(time.Hour) // until the server's timers have run
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range uint32(2 * maxShortRequestCount) {
			go server.fetchSegment(ctx, segmentKey{"other", segment.NewSequence(1, index), 0})
		}
		time.Sleep(slotTimeout / 2)
		server.fetchShared(t, server.token, "/1/0/0.m4s", http.StatusOK)
	})
}
