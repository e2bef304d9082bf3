package history

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// readAheadCount is the number of disk reads in flight for one request. The log interleaves all
	// streams and bypasses the page cache, so each record is a random read.
	readAheadCount = 8
	// maxQueuedBytes is how much of an answer may wait in the link's queue. It is small enough to
	// drain within the link's timeout at the lowest spare rate.
	maxQueuedBytes = 128 << 10
	// pacingBurst is how much idle time a paced connection may make up for.
	pacingBurst = 10 * time.Millisecond
)

// readItem is one element of an answer: a record being read, or an unavailable range.
type readItem struct {
	unavailable
	record *store.Record
	err    error
	done   chan struct{} // nil for a range that needs no read
}

func (s *session) sendRecords(request readRequest) error {
	// Read before the index, so that a record repaired in between is never reported as NotYet.
	absence := Unknown
	if s.HasCaughtUp() {
		absence = NotYet
	}
	var pending []*readItem
	sendPending := func(keepCount int) error {
		for ; len(pending) > keepCount; pending = pending[1:] {
			if err := s.sendItem(pending[0], request); err != nil {
				return err
			}
		}
		return nil
	}
	addUnavailable := func(first, last uint64, availability Availability) {
		if count := len(pending); count > 0 {
			if previous := pending[count-1]; previous.done == nil && previous.digestTag == 0 && previous.availability == availability && previous.last+1 == first {
				previous.last = last
				return
			}
		}
		pending = append(pending, &readItem{unavailable: unavailable{first: first, last: last, availability: availability}})
	}
	addAbsent := func(stream store.StreamID, first, last uint64, completeness Completeness) error {
		firstKey := store.Key{Stream: stream, Sequence: first}
		goneLimit, err := s.records.FindGoneLimit(firstKey)
		if first <= goneLimit {
			addUnavailable(first, min(last, goneLimit), s.classifyExpired(firstKey, completeness))
		}
		if last > goneLimit && completeness == Rebuilding {
			addUnavailable(max(first, goneLimit+1), last, Unknown)
		} else if last > goneLimit {
			addUnavailable(max(first, goneLimit+1), last, absence)
		}
		return err
	}
	for _, keys := range request.ranges {
		completeness := s.getCompleteness(keys.Stream)
		next, isCovered := keys.First, false
		for listed, err := range s.records.IterateEntries(keys) {
			if err != nil {
				return err
			}
			sequence := listed.Key.Sequence
			if sequence > next {
				if err := addAbsent(keys.Stream, next, sequence-1, completeness); err != nil {
					return err
				}
			}
			next, isCovered = sequence+1, sequence == keys.Last
			if listed.State == store.Expired {
				addUnavailable(sequence, sequence, s.classifyExpired(listed.Key, completeness))
			} else if listed.State == store.Damaged && s.class == ClassRepair { // a read would make each hall ask the other again
				pending = append(pending, &readItem{unavailable: unavailable{sequence, sequence, Unknown, listed.GetDigestTag()}})
			} else {
				item, err := s.startRead(listed, request.renditions)
				if err != nil {
					return err
				}
				pending = append(pending, item)
			}
			if err := sendPending(readAheadCount); err != nil {
				return err
			}
		}
		if !isCovered {
			if err := addAbsent(keys.Stream, next, keys.Last, completeness); err != nil {
				return err
			}
		}
	}
	return sendPending(0)
}

// startRead waits for the pacer first. The size of a partial read is known only afterwards, and is charged then.
func (s *session) startRead(listed store.Entry, renditions Renditions) (*readItem, error) {
	prepaidSize := listed.Size
	if renditions == HeadersOnly {
		prepaidSize = 0
	} else if isPartial(listed, renditions) {
		prepaidSize /= segment.MaxRenditions
	}
	if err := s.Pacer.Wait(s.ctx, s.class, operationSize+prepaidSize); err != nil {
		return nil, err
	}
	item := &readItem{unavailable: unavailable{first: listed.Key.Sequence, last: listed.Key.Sequence}, done: make(chan struct{})}
	if s.class == ClassRepair {
		item.digestTag = listed.GetDigestTag()
	}
	go func() {
		defer close(item.done)
		var readSize int
		item.record, readSize, item.err = s.readRecord(listed, renditions)
		s.Pacer.Charge(time.Now(), s.class, readSize-prepaidSize)
	}()
	return item, nil
}

func (s *session) sendItem(item *readItem, request readRequest) error {
	if item.done != nil {
		<-item.done
	}
	switch {
	case item.record != nil:
		return s.sendRecord(item.record, request)
	case errors.Is(item.err, store.ErrDamaged):
		item.availability = Unknown
	case errors.Is(item.err, store.ErrExpired):
		item.availability = Gone
	case item.err != nil:
		return item.err
	}
	s.conn.Send(item.unavailable)
	return s.conn.WaitForQueue(s.ctx, maxQueuedBytes)
}

func (s *session) sendRecord(record *store.Record, request readRequest) error {
	if request.rate > 0 {
		if earliest := time.Now().Add(-pacingBurst); s.sendAfter.Before(earliest) {
			s.sendAfter = earliest
		}
		time.Sleep(time.Until(s.sendAfter))
		s.sendAfter = s.sendAfter.Add(time.Duration(budget.GetWireSize(record.Size())) * time.Second / time.Duration(request.rate))
	}
	s.frameBuffer = appendRecordFrame(s.frameBuffer[:0], record)
	s.conn.SendWithPayload(s.frameBuffer, nil)
	for index, part := range record.Parts {
		if request.renditions>>index&1 == 0 {
			part = nil
		} else if s.class == ClassReplay {
			s.replayedCount.Add(1)
		}
		s.conn.SendWithPayload(wire.AppendFrameHeader(s.frameBuffer[:0], typePart, len(part)), part)
	}
	return s.conn.WaitForQueue(s.ctx, maxQueuedBytes)
}
