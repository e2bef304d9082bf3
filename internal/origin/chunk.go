package origin

import (
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// descriptionInterval is the number of segments after which the description is appended again,
// which rewrites it if retention has deleted it.
const descriptionInterval = 60

// handleChunk returns an error if the broadcast is invalid.
func (s *ingestSession) handleChunk(attached *attachment, prefix wire.ChunkPrefix) error {
	if s.chunk.Anchor.Index > history.MaxSegmentIndex {
		return fmt.Errorf("segment index %d exceeds the limit %d", s.chunk.Anchor.Index, uint32(history.MaxSegmentIndex))
	}
	attached.isAdmitted = true
	set, err := attached.cutter.Add(&s.chunk)
	if set == nil {
		return err
	}
	// Time spent in the gateway's queue, in socket buffers or in a pause of this process shows as staleness.
	age := prefix.Age + max(s.conn.GetStaleness()-link.DefaultHeartbeatInterval, 0)
	record := history.EncodeSegment(attached.stream, set)
	if size := record.Size(); size > store.MaxRecordBytes {
		return fmt.Errorf("segment %v has %d bytes in all renditions, limit %d", set[0].Sequence, size, store.MaxRecordBytes)
	}
	if err := s.publishSet(attached, set, record.Digest, age, !prefix.Backfill && age < live.Retention); err != nil {
		return err
	}
	if attached.needsDescription.Swap(false) || set[0].Sequence.Index()%descriptionInterval == descriptionInterval-1 {
		s.appendDescription(attached)
	}
	s.appendSegment(attached, record)
	return nil
}

// publishSet returns an error if this hall has other bytes under set's sequence. Otherwise it shows set to relays, if
// isLive and if that stays within what viewers have reserved for the stream.
func (s *ingestSession) publishSet(attached *attachment, set segment.Set, digest uint64, age time.Duration, isLive bool) error {
	sequence, filter := set[0].Sequence, attached.filter
	if sequence <= attached.lastStored {
		entries, err := s.store.List(history.NewKey(attached.streamID, sequence.Epoch(), sequence.Index()).Range(), 1)
		if err != nil {
			return nil // an index error fails the store and the process
		} else if len(entries) > 0 && entries[0].Digest != digest {
			return attached.newConflictError(sequence)
		}
	}
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	switch result := filter.recordDigestLocked(sequence, digest); {
	case result == comparisonConflict:
		return attached.newConflictError(sequence)
	case result == comparisonUnknown || !isLive:
	// A repeat, as after a resume, is not forwarded and so costs nothing.
	case attached.liveStream.IsNew(sequence, 0) && !filter.limiter.Charge(set, attached.broadcast.Renditions, time.Now()):
		s.metrics.throttledSegments.Inc()
	default:
		attached.liveStream.Publish(set, age)
	}
	return nil
}

func (o *Origin) appendDescription(attached *attachment) {
	o.appendRecord(history.EncodeDescription(attached.stream, &attached.broadcast), func(err error) {
		if errors.Is(err, store.ErrConflict) {
			attached.refuse(wire.OpenInvalid, fmt.Sprintf("epoch %d of stream %q is stored with other renditions or another format", attached.broadcast.Epoch, attached.stream))
		} else if err != nil {
			attached.needsDescription.Store(true)
		}
	})
}

// appendSegment reports Stored once record is durable. If the disk is full or saturated it reports
// nothing; the gateway's Query then finds the segment missing, and repair or a resend supplies it.
func (o *Origin) appendSegment(attached *attachment, record *store.Record) {
	sequence, digest, cutAt := segment.Sequence(record.Sequence), record.Digest, time.Now()
	attached.mutex.Lock()
	attached.writing[sequence.Index()] = struct{}{}
	attached.mutex.Unlock()
	o.unsyncedCount.Add(1)
	o.appendRecord(record, func(err error) {
		o.unsyncedCount.Add(-1)
		attached.mutex.Lock()
		delete(attached.writing, sequence.Index())
		attached.mutex.Unlock()
		o.metrics.countSegment(err, time.Since(cutAt))
		if errors.Is(err, store.ErrConflict) {
			attached.refuse(wire.OpenInvalid, attached.newConflictError(sequence).Error())
		} else if err == nil && !attached.isRefused.Load() {
			attached.conn.SendLazily(wire.Stored{ID: attached.id, Index: sequence.Index(), Digest: digest})
		}
	})
}

// appendRecord always calls done, and announces a durable record to the peer hall.
func (o *Origin) appendRecord(record *store.Record, done func(error)) {
	key := record.Key()
	complete := func(err error) {
		if err == nil {
			o.changes.Add(key, time.Now())
		}
		done(err)
	}
	if err := o.store.Append(record, complete); err != nil {
		complete(err)
	}
}
