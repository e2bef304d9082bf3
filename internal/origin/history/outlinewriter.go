package history

import (
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A stream's open page is closed after idlePageTimeout without a record, or when cues have raised it to
	// maxPageSize.
	idlePageTimeout = 10 * time.Second
	maxPageSize     = 32 << 10
	// A page of fewer than minPageCount outlines is not stored.
	minPageCount = 32
)

// OutlineWriter makes pages of the records that a hall ingests.
type OutlineWriter struct {
	appendRecord func(*store.Record, func(error)) error

	mutex    sync.Mutex
	byStream map[string]*openPage
	sweptAt  time.Time
}

// openPage is the latest outlines of one stream.
type openPage struct {
	entries   timeline.Timeline
	updatedAt time.Time

	outlineEncoder
	first, last segment.Sequence
	count       int
	cueID       uint32 // of the page's last cue
}

// NewOutlineWriter takes store.Store.Append.
func NewOutlineWriter(appendRecord func(*store.Record, func(error)) error) *OutlineWriter {
	return &OutlineWriter{appendRecord: appendRecord, byStream: map[string]*openPage{}}
}

// AddRecord takes each record that is being appended, in their order. It does not block.
func (w *OutlineWriter) AddRecord(record *store.Record, now time.Time) {
	stream, isTimeline := ParseTimelineName(record.Stream)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	page := w.byStream[stream]
	switch {
	case isTimeline:
		if page == nil {
			page = &openPage{}
			w.byStream[stream] = page
		}
		if entry, err := DecodeTimelineEntry(record); err == nil {
			page.entries, _ = page.entries.Merge(entry)
		}
	case page == nil || uint32(record.Sequence) > MaxSegmentIndex:
		return
	default:
		w.addSegment(page, record)
	}
	page.updatedAt = now
}

// addSegment leaves out a segment that is late, or whose date it cannot know.
func (w *OutlineWriter) addSegment(page *openPage, record *store.Record) {
	sequence := segment.Sequence(record.Sequence)
	entry := page.entries.FindEntry(sequence)
	set, _, err := decodeSegment(record)
	if err != nil || len(set) == 0 || entry == nil || entry.FirstSequence > sequence || sequence <= page.last {
		return
	}
	if sequence/pageSegmentCount != page.first/pageSegmentCount || len(page.data) >= maxPageSize {
		w.closePage(record.Stream, page)
		page.first = sequence
	}
	cues := slices.DeleteFunc(ListCues(set[0].Payload), func(listed media.TimedCue) bool {
		return listed.ID == page.cueID
	})
	if len(cues) > 0 {
		page.cueID = cues[len(cues)-1].ID
	}
	page.putOutline(&Outline{
		Sequence: sequence, Date: set[0].CaptureTime.Add(entry.DateShift), Duration: set[0].Duration,
		Independent: set[0].Independent, Cues: cues, digestTag: uint32(record.Digest),
	})
	page.last = sequence
	page.count++
}

func (w *OutlineWriter) closePage(stream string, page *openPage) {
	if page.count >= minPageCount || len(page.data) >= maxPageSize {
		record := &store.Record{
			Stream: stream + outlineSuffix, Sequence: uint64(page.first),
			Header: wire.AppendFrameHeader(nil, headerVersion, 0), Parts: [][]byte{page.data},
		}
		w.appendRecord(record, func(error) {}) // readers do without a page that is lost
	}
	page.outlineEncoder, page.count, page.cueID = outlineEncoder{}, 0, 0
}

// CloseIdlePages must be called every few seconds.
func (w *OutlineWriter) CloseIdlePages(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.sweptAt) < idlePageTimeout/2 {
		return
	}
	w.sweptAt = now
	for stream, page := range w.byStream {
		if now.Sub(page.updatedAt) >= idlePageTimeout {
			w.closePage(stream, page)
			delete(w.byStream, stream)
		}
	}
}

// getOpenPage returns the unstored page among the pageSegmentCount segments from first on, or nil.
func (w *OutlineWriter) getOpenPage(stream string, first segment.Sequence) []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if page := w.byStream[stream]; page != nil && page.first/pageSegmentCount == first/pageSegmentCount {
		return slices.Clip(page.data)
	}
	return nil
}
