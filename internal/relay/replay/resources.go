package replay

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxFileSegmentCount is about two days.
	maxFileSegmentCount = 172_800
)

// Listing is the answer to a request for FormatListPath.
type Listing struct {
	// Broadcasts are the newest history.MaxListedBroadcasts at most, newest first.
	Broadcasts []history.BroadcastInfo `json:"broadcasts"`
}

func serveListing(e *exchange) error {
	highestEpoch, err := parseNumber("highest_epoch", e.URL.Query().Get("highest_epoch"), 0, math.MaxUint32)
	if err != nil {
		return err
	}
	broadcasts, err := e.archive.listBroadcasts(e.Context(), highestEpoch)
	if err != nil {
		return err
	}
	if err := e.identifyPage(broadcasts); err != nil {
		return err
	}
	e.output.setContentType("application/json")
	return json.NewEncoder(e.output).Encode(Listing{Broadcasts: append([]history.BroadcastInfo{}, broadcasts...)})
}

// readSegment returns nil for a segment that is not stored.
func (e *exchange) readSegment(sequence segment.Sequence, rendition int) (*segment.Segment, error) {
	return e.archive.readSegment(e.Context(), sequence, rendition)
}

func (a *archive) readSegment(
	ctx context.Context, sequence segment.Sequence, rendition int,
) (stored *segment.Segment, err error) {
	err = a.readRange(ctx, selection{sequence, sequence, rendition}, true, func(s *segment.Segment) error {
		stored = s
		return nil
	})
	return stored, err
}

func newEmptyRangeRefusal(r selection) error {
	return newRefusal(wire.CodeNotFound, "no segment from %v to %v is stored", r.first, r.last)
}

func serveFile(e *exchange) error {
	show, err := e.resolveShow(maxFileSegmentCount)
	if err != nil {
		return err
	}
	e.selectFileSource(show)
	e.output.setShow(e.showID)
	files := splitFiles(show)
	e.output.response.Header().Set(FileCountHeader, strconv.Itoa(len(files)))
	index, err := parseNumber("file", e.URL.Query().Get("file"), 0, uint32(len(files)-1))
	if err != nil {
		return err
	} else if len(files) > 1 && e.URL.Query().Get("file") == "" {
		return newRefusal(wire.CodeBadRequest, "the audio format or the rotation changed, so the broadcast needs %d MP4 files: set file to each of 0 to %d, or use the playlist", len(files), len(files)-1)
	}
	r := files[index][0]
	e.output.response.Header().Set("Accept-Ranges", "bytes")
	e.output.setContentType(hls.MediaType)
	if e.Method == http.MethodHead {
		return nil
	}
	ranges, m, err := e.extendToKeyframe(r)
	if err != nil {
		return err
	}
	ranges = append(ranges, files[index][1:]...)
	m.repeatsParameterSets = slices.ContainsFunc(show, func(epoch showEpoch) bool { return epoch.changesConfig && !epoch.startsFile })
	if e.isPartial() {
		return e.serveFileRange(m, ranges)
	}
	var buffer []byte
	err = e.readFileRanges(ranges, func(stored *segment.Segment) (err error) {
		if buffer, err = m.appendSegment(buffer[:0], stored); err == nil {
			_, err = e.output.Write(buffer)
		}
		return err
	})
	if err == nil && !e.output.hasStarted {
		return newEmptyRangeRefusal(r)
	}
	return err
}
