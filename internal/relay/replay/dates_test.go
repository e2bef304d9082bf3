package replay

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
)

// datedHall shifts the dates of its second epoch by shift.
type datedHall struct {
	epochHall
	shift               time.Duration
	isDown, isRepairing bool
}

func (h *datedHall) listBroadcasts(
	ctx context.Context, stream string, _, highestEpoch uint32,
) (history.Listing, error) {
	listing, err := h.epochHall.listBroadcasts(ctx, stream, 0, highestEpoch)
	for index := range listing.Broadcasts {
		listing.Broadcasts[index].HasTimeline = listing.Broadcasts[index].Broadcast.Epoch == 2
	}
	return listing, err
}

func (epochHall) listTimeline(context.Context, string, segment.Sequence, segment.Sequence) ([]timeline.Entry, error) {
	return nil, errors.ErrUnsupported
}

func (epochHall) listOutlines(context.Context, string, segment.Sequence, segment.Sequence) ([]history.Outline, error) {
	return nil, nil
}

func (epochHall) findDate(
	context.Context, string, segment.Sequence, segment.Sequence, time.Time,
) (history.DatedSegment, error) {
	return history.DatedSegment{}, errors.ErrUnsupported
}

func (h *datedHall) listTimeline(_ context.Context, _ string, first, _ segment.Sequence) ([]timeline.Entry, error) {
	if h.isDown {
		return nil, errors.New("the hall is down")
	}
	return []timeline.Entry{{FirstSequence: first, Position: timeline.Position{DateShift: h.shift}}}, nil
}

func (h *datedHall) findDate(
	ctx context.Context, stream string, first, last segment.Sequence, date time.Time,
) (found history.DatedSegment, err error) {
	if h.isDown {
		return found, errors.New("the hall is down")
	}
	results, err := h.readSegments(ctx, stream, first, last, history.HeadersOnly)
	for _, result := range results {
		start := result.Set[0].CaptureTime.Add(h.shift * time.Duration(first.Epoch()-1))
		if !start.After(date) {
			found = history.DatedSegment{Sequence: result.First, Remaining: start.Add(time.Second).Sub(date)}
		}
	}
	found.IsComplete = !h.isRepairing
	return found, err
}

// The second epoch's clock is a minute slow, and its dates begin at 0:20.
func newDatedHall(t *testing.T) *datedHall {
	sets, _ := packageClip(t)
	return &datedHall{
		epochHall: epochHall{{sets: sets, show: 1}, {sets: sets, show: 1, start: -40 * time.Second}}, shift: time.Minute,
	}
}

func TestDatesSelectTheOverlappingSegmentsOfAShow(t *testing.T) {
	server := startServer(t, 1e9, &datedHall{epochHall: newDatedHall(t).epochHall, isDown: true}, newDatedHall(t))
	for query, expected := range map[string]string{
		"latest/index.m3u8?start=@03Z&end=@05Z":     "03 04",
		"latest/index.m3u8?start=@04.5Z&end=@05.1Z": "03 04 05", // from the keyframe
		"show-1/index.m3u8?start=@06Z&end=@22Z":     "06 07 20 21",
		"latest/index.m3u8?start=@10Z&end=@21Z":     "20",
		"latest/index.m3u8?start=@26Z":              "26 27",
		"2/index.m3u8?end=@22Z":                     "20 21",
	} {
		body, err := server.fetch(t, "/"+strings.ReplaceAll(query, "@", "1970-01-01T00:00:"), http.StatusOK)
		requireNoError(t, err)
		var seconds []string
		pattern := regexp.MustCompile(`DATE-TIME:1970-01-01T00:00:(\d+)`)
		for _, match := range pattern.FindAllStringSubmatch(string(body), -1) {
			seconds = append(seconds, match[1])
		}
		if actual := strings.Join(seconds, " "); actual != expected {
			t.Errorf("%s lists the seconds %q, expected %q", query, actual, expected)
		}
	}
	checkPictureCount(t, server, "/latest/video.mp4?start=1970-01-01T00:00:03Z&end=1970-01-01T00:00:05Z", 60)
}

func TestBadOrUnansweredDatesAreRefused(t *testing.T) {
	repairing := newDatedHall(t)
	server := startServer(t, 1e9, repairing)
	for query, expectedStatus := range map[string]int{
		"start=@09Z&end=@19Z": http.StatusNotFound, "start=@28Z": http.StatusNotFound, "end=@00Z": http.StatusNotFound,
		"start=yesterday": http.StatusBadRequest, "start=@05Z&end=@05Z": http.StatusBadRequest,
		"start=@01Z&last=3": http.StatusBadRequest,
	} {
		server.fetch(t, "/latest/video.mp4?"+strings.ReplaceAll(query, "@", "1970-01-01T00:00:"), expectedStatus)
	}
	repairing.isRepairing = true
	server.fetch(t, "/latest/video.mp4?end=1970-01-01T00:00:05Z", http.StatusServiceUnavailable)
}
