package replay

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// undescribedHall lists its broadcast without a description.
type undescribedHall struct{ *memoryHall }

func (h undescribedHall) listBroadcasts(
	ctx context.Context, stream string, _, highestEpoch uint32,
) (history.Listing, error) {
	listing, err := h.memoryHall.listBroadcasts(ctx, stream, 0, highestEpoch)
	listing.Broadcasts[0].Broadcast = segment.Broadcast{Epoch: 1}
	return listing, err
}

func TestRecordingWithoutADescriptionIsReplayed(t *testing.T) {
	sets, _ := packageClip(t)
	described := &memoryHall{sets: sets, absence: history.NotYet}
	expected, err := startServer(t, 1e9, described).fetch(t, "/1/video.mp4", http.StatusOK)
	requireNoError(t, err)
	server := startServer(t, 1e9, undescribedHall{described})
	for _, path := range []string{"/1/video.mp4", "/latest/video.mp4", "/show-1/video.mp4"} {
		if actual, err := server.fetch(t, path, http.StatusOK); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s has %d bytes and error %v, expected the same %d as with the description", path, len(actual), err, len(expected))
		}
	}
	server.fetch(t, "/1/index.m3u8", http.StatusOK)
}
