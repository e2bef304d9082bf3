package history

import (
	"context"
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A segment's date is its capture time plus the shift of its timeline entry, as in a live playlist.

// DatedSegment is the answer to Client.FindDate.
type DatedSegment struct {
	Sequence segment.Sequence `json:"sequence,omitempty"` // 0 if there is none
	// Remaining is the time from the requested date to the segment's end. It is not positive if that lies in a hole.
	Remaining time.Duration `json:"remaining,omitempty"`
	// IsComplete is false if the other hall may have a later one.
	IsComplete bool `json:"complete,omitempty"`
}

// datesRequest is about the segments First to Last of one epoch.
type datesRequest struct {
	Stream string           `json:"stream"`
	Token  string           `json:"token,omitempty"` // see WithReplayToken
	First  segment.Sequence `json:"first"`
	Last   segment.Sequence `json:"last"`
	Date   int64            `json:"date,omitempty"` // Unix microseconds, for typeFindDate
}

func (r *datesRequest) getKeys() store.Range {
	return store.Range{Stream: store.HashStream(r.Stream), First: uint64(r.First), Last: uint64(r.Last)}
}

// FindDate returns the last stored segment from first to last, of one epoch, that does not begin after date.
// Release 0001eadc answers with an error.
func (c *Client) FindDate(
	ctx context.Context, stream string, first, last segment.Sequence, date time.Time,
) (DatedSegment, error) {
	request := datesRequest{stream, getReplayToken(ctx), first, last, date.UnixMicro()}
	return callJSON[DatedSegment](ctx, c, wire.AppendJSONFrame(nil, typeFindDate, request))
}

// ListTimeline returns the stored entries that place the segments first to last of one epoch. Release 0001eadc
// answers with an error.
func (c *Client) ListTimeline(
	ctx context.Context, stream string, first, last segment.Sequence,
) (entries []timeline.Entry, err error) {
	request := datesRequest{Stream: stream, Token: getReplayToken(ctx), First: first, Last: last}
	err = c.call(ctx, wire.AppendJSONFrame(nil, typeListTimeline, request), func(frame wire.Frame) error {
		update, err := wire.ParseTimelineUpdate(frame)
		entries = append(entries, update.Entries...)
		return err
	})
	return entries, err
}

// ListOutlines returns the outlines that the hall has of its present segments from first to last, of one epoch, in
// ascending order. It may lack any. Release 0001eadc answers with an error.
func (c *Client) ListOutlines(
	ctx context.Context, stream string, first, last segment.Sequence,
) (outlines []Outline, err error) {
	request := datesRequest{Stream: stream, Token: getReplayToken(ctx), First: first, Last: last}
	outlines = allocateOutlines(first, last)
	err = c.call(ctx, wire.AppendJSONFrame(nil, typeListOutlines, request), func(frame wire.Frame) (err error) {
		outlines, err = appendOutlines(outlines, first.Epoch(), frame.Body)
		return err
	})
	return outlines, err
}

func (s *session) handleDatesRequest(frame wire.Frame) error {
	request, err := wire.ParseJSONFrame[datesRequest](frame)
	if err == nil {
		err = s.authorizeRead(request.Token, request.getKeys())
	}
	switch {
	case err != nil:
		return err
	case request.First.Epoch() == 0 || request.First.Epoch() != request.Last.Epoch(),
		request.Last.Index() > MaxSegmentIndex:
		return errors.New("first and last are not segments of one epoch")
	case frame.Type == typeListTimeline:
		return s.sendTimeline(&request)
	case frame.Type == typeListOutlines:
		return s.sendOutlines(&request)
	}
	found, err := s.findDate(&request)
	s.conn.SendWithPayload(wire.AppendJSONFrame(nil, typeJSON, found), nil)
	return err
}

func (s *session) sendTimeline(request *datesRequest) error {
	keys := store.Range{Stream: HashTimeline(request.Stream), First: uint64(request.First), Last: uint64(request.Last)}
	entry, err := s.findEntry(request.Stream, request.First)
	if entry != nil {
		s.conn.Send(wire.TimelineUpdate{Entries: []timeline.Entry{*entry}})
		keys.First = max(keys.First, uint64(entry.FirstSequence)+1)
	}
	if err != nil || keys.First > keys.Last {
		return err
	}
	for listed, err := range s.records.IterateEntries(keys) {
		if err == nil {
			entry, err = s.readEntry(listed)
		}
		if err == nil && entry != nil {
			s.conn.Send(wire.TimelineUpdate{Entries: []timeline.Entry{*entry}})
			err = s.conn.WaitForQueue(s.ctx, maxQueuedBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findEntry returns the last entry of the epoch that is not after sequence. If that has expired or there is none, it
// returns the next one, as timeline.Timeline.FindEntry does, or else nil.
func (s *session) findEntry(stream string, sequence segment.Sequence) (*timeline.Entry, error) {
	key, isFound, err := FindTimelineKey(s.records, stream, sequence)
	if err != nil {
		return nil, err
	}
	keys := store.Range{Stream: key.Stream, First: uint64(sequence)}
	keys.Last = uint64(segment.NewSequence(sequence.Epoch(), MaxSegmentIndex))
	if isFound && segment.Sequence(key.Sequence).Epoch() == sequence.Epoch() {
		keys.First = key.Sequence
	}
	for listed, err := range s.records.IterateEntries(keys) {
		if err != nil {
			return nil, err
		}
		if entry, err := s.readEntry(listed); entry != nil || err != nil {
			return entry, err
		}
	}
	return nil, nil
}

// readEntry returns nil for one that is expired, or lost in both halls. The next one repeats its shifts.
func (s *session) readEntry(listed store.Entry) (*timeline.Entry, error) {
	if listed.State == store.Expired || listed.IsLost {
		return nil, nil
	}
	if err := s.waitForPacer(operationSize); err != nil {
		return nil, err
	}
	record, _, err := s.readRecord(listed, AllRenditions)
	if err != nil {
		return nil, err
	}
	entry, err := DecodeTimelineEntry(record)
	return &entry, err
}

// findDate searches the index, so it reads about log2 of the range's headers.
func (s *session) findDate(request *datesRequest) (found DatedSegment, err error) {
	id, date := store.HashStream(request.Stream), time.UnixMicro(request.Date)
	isComplete := s.HasCaughtUp() && !s.MayLackRecords() && s.getCompleteness(id) == Complete
	for low, high := request.First, request.Last; low <= high; {
		middle := low + (high-low)/2
		header, hasDamage, err := s.readFloorHeader(id, low, middle)
		isComplete = isComplete && !hasDamage
		if err != nil {
			return found, err
		} else if header == nil {
			low = middle + 1
			continue
		}
		entry, err := s.findEntry(request.Stream, header.Sequence)
		if err != nil {
			return found, err
		}
		start := header.CaptureTime
		if entry != nil {
			start = start.Add(entry.DateShift)
		}
		if start.After(date) {
			high = header.Sequence - 1
		} else {
			found.Sequence, found.Remaining = header.Sequence, start.Add(header.Duration).Sub(date)
			low = middle + 1
		}
	}
	found.IsComplete = isComplete
	return found, nil
}

// readFloorHeader returns the last readable segment from first to last, without its payload. It returns nil if there
// is none, or if they have expired. hasDamage: a later one is stored and unreadable.
func (s *session) readFloorHeader(
	stream store.StreamID, first, last segment.Sequence,
) (header *segment.Segment, hasDamage bool, err error) {
	for {
		if err := s.waitForPacer(operationSize); err != nil {
			return nil, hasDamage, err
		}
		floor, isFound, err := s.records.FindFloor(store.Key{Stream: stream, Sequence: uint64(last)})
		if err != nil || !isFound || floor < uint64(first) {
			return nil, hasDamage, err
		}
		entries, err := s.records.List(store.Key{Stream: stream, Sequence: floor}.Range(), 1)
		if err != nil || len(entries) == 0 {
			return nil, hasDamage, err
		} else if entries[0].State == store.Expired { // and so has all before it that no order keeps
			last = segment.Sequence(s.records.FindKeptFloor(store.Key{Stream: stream, Sequence: floor - 1}))
			if last < first {
				return nil, hasDamage, nil
			}
			continue
		}
		record, _, err := s.readRecord(entries[0], HeadersOnly)
		if errors.Is(err, store.ErrDamaged) {
			last, hasDamage = segment.Sequence(floor)-1, true
			continue
		} else if err != nil {
			return nil, hasDamage, err
		}
		set, _, err := decodeSegment(record)
		if err != nil || len(set) == 0 {
			return nil, hasDamage, err
		}
		return &set[0], hasDamage, nil
	}
}
