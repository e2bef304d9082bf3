package history

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// The outlines of a stream's segments are stored in pages, as a stream of its own; see HashTimeline. A page has the key
// of its first segment, and ends before the next multiple of pageSegmentCount. Pages are derived data: they spare a
// playlist one disk read for each segment, and a reader falls back on the headers of the segments that they lack.
const (
	outlineSuffix    = "/outline"
	pageSegmentCount = 256
	// maxSegmentCueCount is above what the rate limit on cues lets a segment have.
	maxSegmentCueCount = 16
)

// HashOutline returns the identifier under which the outlines of stream are stored.
func HashOutline(stream string) store.StreamID { return store.HashStream(stream + outlineSuffix) }

// Outline is what a playlist needs to know of a segment.
type Outline struct {
	Sequence    segment.Sequence
	Date        time.Time // see DatedSegment
	Duration    time.Duration
	Independent bool
	// Cues have their times from the segment's start. A repeat of an earlier segment's cue may be left out.
	Cues []media.TimedCue

	digestTag uint32 // the low bits of its record's digest
}

// ListCues returns Outline.Cues for an fmp4 payload, repeats included. Other formats have none.
func ListCues(data []byte) (cues []media.TimedCue) {
	payload, err := media.ParsePayload(data)
	if err != nil {
		return nil
	}
	for _, found := range media.ListCues(payload.Fragments) {
		if len(found.Data) <= cue.MaxSize && len(cues) < maxSegmentCueCount {
			found.Time = max(found.Time-payload.StartTime, 0)
			cues = append(cues, found)
		}
	}
	return cues
}

// outlineEncoder appends outlines of one epoch to a page.
type outlineEncoder struct {
	data []byte
	end  int64 // of the last outline, in Unix microseconds
}

func (e *outlineEncoder) putOutline(outline *Outline) {
	flags := uint64(len(outline.Cues)) << 1
	if outline.Independent {
		flags |= 1
	}
	start, duration := outline.Date.UnixMicro(), outline.Duration.Microseconds()
	step := start - e.end
	e.putUints(uint64(outline.Sequence.Index()), uint64(outline.digestTag), uint64(step<<1^step>>63), uint64(duration),
		flags)
	e.end = start + duration
	for _, listed := range outline.Cues {
		e.putUints(uint64(listed.ID), uint64(listed.Time.Microseconds()), uint64(len(listed.Data)))
		e.data = append(e.data, listed.Data...)
	}
}

func (e *outlineEncoder) putUints(values ...uint64) {
	for _, value := range values {
		e.data = binary.AppendUvarint(e.data, value)
	}
}

// sendPage sends what has been put, if anything, and starts another page.
func (e *outlineEncoder) sendPage(ctx context.Context, conn *link.Conn) error {
	if len(e.data) > 0 {
		conn.SendWithPayload(wire.AppendFrameHeader(nil, typePart, len(e.data)), e.data)
	}
	*e = outlineEncoder{}
	return conn.WaitForQueue(ctx, maxQueuedBytes)
}

// allocateOutlines returns an empty slice for those from first to last. A range of over two days is an open-ended one.
func allocateOutlines(first, last segment.Sequence) []Outline {
	const maxExpectedCount = 172_800
	if last-first >= maxExpectedCount {
		return nil
	}
	return make([]Outline, 0, last-first+1)
}

// appendOutlines decodes a page of epoch.
func appendOutlines(outlines []Outline, epoch uint32, page []byte) ([]Outline, error) {
	d, end := wire.NewDecoder(wire.Frame{Type: typePart, Body: page}), int64(0)
	for len(d.GetRest()) > 0 && d.Err() == nil {
		outline := Outline{Sequence: segment.NewSequence(epoch, d.GetUint32()), digestTag: d.GetUint32()}
		step := d.GetUint()
		start := end + (int64(step>>1) ^ -int64(step&1))
		outline.Date, outline.Duration = time.UnixMicro(start), d.GetDuration()
		end = start + outline.Duration.Microseconds()
		flags := d.GetBoundedUint(maxSegmentCueCount<<1 | 1)
		outline.Independent = flags&1 != 0
		for range flags >> 1 {
			listed := media.TimedCue{Cue: cue.Cue{ID: d.GetUint32()}, Time: d.GetDuration()}
			listed.Data = d.GetString()
			outline.Cues = append(outline.Cues, listed)
		}
		outlines = append(outlines, outline)
	}
	return outlines, d.Err()
}

// sendOutlines sends those of the request's present segments that are in a page, in ascending order.
func (s *session) sendOutlines(request *datesRequest) error {
	var block [pageSegmentCount]*Outline
	var blockStart segment.Sequence
	var encoder outlineEncoder
	for listed, err := range s.records.IterateEntries(request.getKeys()) {
		sequence := segment.Sequence(listed.Key.Sequence)
		if start := sequence - sequence%pageSegmentCount; err == nil && start != blockStart {
			if blockStart, err = start, encoder.sendPage(s.ctx, s.conn); err == nil {
				block, err = s.readOutlineBlock(request.Stream, start)
			}
		}
		if err != nil {
			return err
		}
		outline := block[sequence-blockStart]
		if outline != nil && listed.State == store.Present && outline.digestTag == uint32(listed.Digest) {
			encoder.putOutline(outline)
		}
	}
	return encoder.sendPage(s.ctx, s.conn)
}

// readOutlineBlock returns the known outlines of the pageSegmentCount segments from first on. They are valid
// until the next call.
func (s *session) readOutlineBlock(
	stream string, first segment.Sequence,
) (block [pageSegmentCount]*Outline, err error) {
	if err := s.waitForPacer(operationSize); err != nil {
		return block, err
	}
	pages := [][]byte{s.Outlines.getOpenPage(stream, first)}
	keys := store.Range{Stream: HashOutline(stream), First: uint64(first), Last: uint64(first) + pageSegmentCount - 1}
	for listed, err := range s.records.IterateEntries(keys) {
		if err != nil {
			return block, err
		}
		record, readSize, err := s.readRecord(listed, AllRenditions)
		if err != nil && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrExpired) {
			return block, err
		} else if err == nil {
			pages = append(pages, record.Parts...)
		}
		s.Pacer.Charge(time.Now(), s.class, readSize)
	}
	s.outlineBuffer = s.outlineBuffer[:0]
	for _, page := range pages {
		if s.outlineBuffer, err = appendOutlines(s.outlineBuffer, first.Epoch(), page); err != nil {
			return block, err
		}
	}
	for index, outline := range s.outlineBuffer {
		if offset := outline.Sequence - first; offset < pageSegmentCount {
			block[offset] = &s.outlineBuffer[index]
		}
	}
	return block, nil
}
