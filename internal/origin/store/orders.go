package store

import (
	"errors"
	"slices"
)

// keptChunkSize bounds the records that retention rewrites in one commit, beside live ones.
const keptChunkSize = 4 << 20

// StreamOrders are one stream's exceptions to retention.
type StreamOrders struct {
	// Deleted has whole epochs, which are treated like those of SetDeletions.
	Deleted []Range
	// Kept records outlive retention, with the metadata of their epochs, unless they are deleted.
	Kept []Range
}

// Orders has the StreamOrders of each stream that has any.
type Orders map[StreamID]StreamOrders

func (o Orders) isDeleted(key Key) bool {
	return !key.isMetadata() && slices.ContainsFunc(o[key.Stream].Deleted, func(keys Range) bool {
		return keys.First <= key.Sequence && key.Sequence <= keys.Last
	})
}

func (o Orders) isKept(key Key) bool {
	first := key.Sequence
	if key.isMetadata() {
		first = key.getBroadcast().Sequence
	}
	return slices.ContainsFunc(o[key.Stream].Kept, func(keys Range) bool {
		return keys.First <= key.Sequence && first <= keys.Last
	})
}

// RemoveKept returns o with only its deletions.
func (o Orders) RemoveKept() Orders {
	deletions := Orders{}
	for stream, orders := range o {
		if len(orders.Deleted) > 0 {
			deletions[stream] = StreamOrders{Deleted: orders.Deleted}
		}
	}
	return deletions
}

// SetOrders puts orders in force: once it returns, retention deletes no record that they keep. The store does not
// persist them. The caller must not modify orders afterwards.
func (s *Store) SetOrders(orders Orders) {
	s.retentionMutex.Lock()
	defer s.retentionMutex.Unlock()
	s.files.changeDeletions(func(deletions *deletionSet) { deletions.orders = orders })
}

// IsKept reports whether the latest SetOrders exempts key from retention.
func (s *Store) IsKept(key Key) bool {
	deletions := s.files.getDeletions()
	return deletions.orders.isKept(key) && !deletions.contains(key.getBroadcast())
}

// FindKeptFloor returns the highest sequence up to limit that the latest SetOrders names as kept, or 0.
func (s *Store) FindKeptFloor(limit Key) (floor uint64) {
	for _, keys := range s.files.getDeletions().orders[limit.Stream].Kept {
		if keys.First <= limit.Sequence {
			floor = max(floor, min(keys.Last, limit.Sequence))
		}
	}
	return floor
}

// copyKeptSegments appends again the kept segments of file, and reports whether it had any. uncopied has the keys of
// its other segments. With ErrBusy or ErrFull, the file must stay for now.
func (s *Store) copyKeptSegments(file logFile) (uncopied []Key, hasCopied bool, err error) {
	frames, _, err := s.listFrames(file, func() error { return nil })
	if err = ignoreNotExist(err); err != nil {
		return nil, false, errors.Join(ErrBusy, err) // as without a free file descriptor
	}
	var chunk []*Record
	chunkSize := 0
	for _, frame := range frames {
		if frame.key.isMetadata() || frame.isPlaceholder() {
			continue
		} else if !s.IsKept(frame.key) {
			uncopied = append(uncopied, frame.key)
			continue
		}
		record, err := s.readNewestFrame(frame)
		if err != nil {
			return nil, false, errors.Join(ErrBusy, err)
		} else if record == nil {
			continue
		}
		chunk, chunkSize, hasCopied = append(chunk, record), chunkSize+record.Size(), true
		if chunkSize >= keptChunkSize || len(chunk) >= backlogRecords {
			if err := s.rewriteKept(chunk); err != nil {
				return nil, false, err
			}
			chunk, chunkSize = nil, 0
		}
	}
	return uncopied, hasCopied, s.rewriteKept(chunk)
}

// readNewestFrame returns nil for a frame that another has replaced, or that is deleted or damaged. Repair copies a
// damaged one from the peer hall.
func (s *Store) readNewestFrame(frame entry) (*Record, error) {
	newest, err := s.findNewestEntry(frame.key)
	if err != nil || newest.location != frame.location {
		return nil, err
	}
	record, err := s.Read(s.describeEntry(frame))
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrExpired) {
		return nil, nil
	}
	return record, err
}

func (s *Store) rewriteKept(records []*Record) error {
	if len(records) == 0 {
		return nil
	}
	for index, err := range s.rewriteRecords(records) {
		if err == nil {
			s.announceChange(records[index].Key())
		} else if !errors.Is(err, ErrExpired) && !errors.Is(err, ErrConflict) { // it was deleted or replaced meanwhile
			return err
		}
	}
	return nil
}
