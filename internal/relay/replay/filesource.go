package replay

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// A file of up to maxCachedFileSize, as a clip is, is made of the segments that its players share. A larger one
	// would evict those before anyone read it again.
	maxCachedFileSize = cacheSize / 2
	// A download takes segments from the cache for confirmationTime after a hall has confirmed their recording.
	confirmationTime = 250 * time.Millisecond
)

// selectFileSource decides how readFileRanges reads show, whose listing the halls have just confirmed.
func (e *exchange) selectFileSource(show []showEpoch) {
	e.isFileCached = uint64(countSegments(show))*e.getBitrate(show)/8 <= e.output.server.maxCachedFileSize
	e.confirmedAt = time.Now()
}

// readFileRanges passes the payload of each stored segment of ranges to handle, in order.
func (e *exchange) readFileRanges(ranges []selection, handle func(*segment.Segment) error) error {
	if !e.isFileCached {
		return e.archive.readRanges(e.Context(), ranges, true, handle)
	}
	for _, r := range ranges {
		for sequence := r.first; sequence <= r.last; sequence++ {
			stored, err := e.readCachedSegment(segmentKey{e.stream, sequence, r.rendition})
			if err == nil && stored != nil {
				err = handle(stored)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readCachedSegment returns nil for a segment that is not stored, and an error if its recording has been deleted.
func (e *exchange) readCachedSegment(key segmentKey) (*segment.Segment, error) {
	s := e.output.server
	if cached := s.segments.findValue(key); cached != nil && time.Since(e.confirmedAt) < confirmationTime {
		return cached.Segment, nil
	}
	requestedAt := time.Now()
	cached, err := s.fetchSegment(e.Context(), key)
	if err == nil {
		e.confirmedAt = requestedAt
		return cached.Segment, nil
	} else if _, isHole := errors.AsType[holeError](err); isHole {
		return nil, nil
	}
	return e.readSegment(key.sequence, key.rendition) // unlike a player, a download waits for its turn
}
