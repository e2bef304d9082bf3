package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"syscall"
)

// State is the condition of an indexed record.
type State uint8

const (
	// Present means that the record is durable and no read has found it damaged.
	Present State = iota
	// Damaged means that its bytes are missing or failed their checksum.
	Damaged
	// Expired means that retention or an operator deleted it.
	Expired
)

// Entry describes a record that is or once was durable. That of an expired one may be gone; see FindGoneLimit.
type Entry struct {
	Key    Key
	Digest uint64
	Size   int // of the encoded record
	State  State
	// IsLost: it is Damaged, and the peer hall cannot deliver it either.
	IsLost bool
	// IsArchived is never set by a Store. It marks an entry of the archive's catalog.
	IsArchived bool

	indexed entry
}

// List returns the first limit entries of keys in ascending order. It reads only the index.
func (s *Store) List(keys Range, limit int) ([]Entry, error) { return s.ListInto(nil, keys, limit) }

var entryBuffers = sync.Pool{New: func() any { return new([]entry) }}

// ListInto is List that reuses the memory of buffer.
func (s *Store) ListInto(buffer []Entry, keys Range, limit int) (entries []Entry, err error) {
	found := entryBuffers.Get().(*[]entry)
	defer entryBuffers.Put(found)
	*found, err = s.index.findRangeInto(*found, keys, limit)
	return s.files.appendDescriptions(buffer[:0], *found), s.handleIndexError(err)
}

func (s *Store) describeEntry(indexed entry) Entry {
	var buffer [1]Entry
	return s.files.appendDescriptions(buffer[:0], []entry{indexed})[0]
}

func (l *logFiles) appendDescriptions(entries []Entry, found []entry) []Entry {
	entries = slices.Grow(entries, len(found))
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, indexed := range found {
		_, state := l.locateLocked(indexed)
		isLost := state == Damaged && (indexed.isLostPlaceholder() || l.isLostLocked(indexed))
		entries = append(entries, Entry{
			Key: indexed.key, Digest: indexed.digest, Size: int(indexed.length), State: state, IsLost: isLost,
			indexed: indexed,
		})
	}
	return entries
}

// HasRetainedSegment reports whether the epoch of key has a segment that is neither expired nor deleted.
func (s *Store) HasRetainedSegment(key Key) (bool, error) {
	if s.IsDeleted(key.getBroadcast()) {
		return false, nil
	}
	for listed, err := range s.IterateEntries(Range{Stream: key.Stream, First: key.getBroadcast().Sequence, Last: key.getLastSegment().Sequence}) {
		if err != nil || listed.State != Expired {
			return err == nil, err
		}
	}
	return false, nil
}

// IterateEntries yields the entries of keys in ascending order, reading the index in pages.
func (s *Store) IterateEntries(keys Range) iter.Seq2[Entry, error] {
	return IteratePages(s.ListInto, keys)
}

// IteratePages is Store.IterateEntries for any function like Store.ListInto.
func IteratePages(
	list func(buffer []Entry, keys Range, limit int) ([]Entry, error), keys Range,
) iter.Seq2[Entry, error] {
	const pageSize = 1024
	return func(yield func(Entry, error) bool) {
		var entries []Entry
		for remaining := keys; ; {
			var err error
			if entries, err = list(entries, remaining, pageSize); err != nil {
				yield(Entry{}, err)
				return
			}
			for _, listed := range entries {
				if !yield(listed, nil) || listed.Key.Sequence == keys.Last {
					return
				}
				remaining.First = listed.Key.Sequence + 1
			}
			if len(entries) < pageSize {
				return
			}
		}
	}
}

// FindFloor returns the highest sequence of limit.Stream that is at most limit.Sequence. Damaged and
// expired records count, so with the maximum sequence it gives the highest epoch ever stored.
func (s *Store) FindFloor(limit Key) (sequence uint64, found bool, err error) {
	sequence, found, err = s.index.findFloor(limit)
	return sequence, found, s.handleIndexError(err)
}

// GetHighestEpoch returns the highest epoch of any record that was ever stored.
func (s *Store) GetHighestEpoch() uint32 {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	return s.index.highestEpoch
}

// Read returns the record of an entry from List, after verifying its checksum. It fails with
// ErrDamaged or ErrExpired if the bytes are not available.
func (s *Store) Read(listed Entry) (*Record, error) {
	return s.readRecord(listed, make([]byte, listed.indexed.length), s.readFrameBody)
}

// ReadInto is Read that leaves the encoded record in data, which has Entry.Size bytes, and nothing in the page cache.
// The result aliases data.
func (s *Store) ReadInto(listed Entry, data []byte) (*Record, error) {
	return s.readRecord(listed, data, func(file logFile, indexed entry, data []byte) error {
		if s.readUncached(file, indexed, data) && ComputeChecksum(data) == indexed.checksum {
			return nil
		}
		return s.readFrameBody(file, indexed, data)
	})
}

func (s *Store) readRecord(listed Entry, data []byte, readBody func(logFile, entry, []byte) error) (*Record, error) {
	file, state := s.files.locate(listed.indexed)
	if state == Present {
		err := readBody(file, listed.indexed, data)
		if err == nil {
			record, err := ParseRecord(data)
			if err == nil && s.IsUnverified(listed) {
				record.UnverifiedSince = s.unverifiedSince.Load()
			}
			return record, err
		}
		isLost := err == ErrDamaged || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
		if !isLost {
			return nil, fmt.Errorf("read %s: %w", file.getName(), err)
		}
		if state = s.files.getState(listed.indexed); state == Present {
			s.logger.Warn("damaged record", "file", file.getName(), "offset", listed.indexed.offset, "error", err)
			s.files.markDamaged(listed.indexed)
		}
	}
	if state == Expired {
		return nil, ErrExpired
	}
	s.requestRepair(listed.indexed)
	return nil, ErrDamaged
}

// requestRepair takes an entry that is Damaged. It returns false if no copy from the peer hall can be expected.
func (s *Store) requestRepair(indexed entry) bool {
	if s.options.OnDamage == nil || s.files.isLost(indexed) {
		return false
	}
	s.options.OnDamage(indexed.key)
	return true
}

func (s *Store) readFrameBody(file logFile, indexed entry, data []byte) error {
	err := s.readAt(file, indexed, 0, data)
	if err == nil && ComputeChecksum(data) != indexed.checksum {
		return ErrDamaged
	}
	return err
}

// readBytes returns size bytes from offset of an encoded record.
func (s *Store) readBytes(file logFile, indexed entry, offset, size int) ([]byte, error) {
	data := make([]byte, size)
	return data, s.readAt(file, indexed, offset, data)
}

func (s *Store) readAt(file logFile, indexed entry, offset int, data []byte) error {
	handle, err := s.fileSystem.OpenFile(file.getName())
	if err != nil {
		return err
	}
	defer handle.Close()
	_, err = handle.ReadAt(data, int64(indexed.offset)+frameHeaderSize+int64(offset))
	return err
}

// maxHeaderReadSize covers the longest stream name and the header of a segment with the most renditions.
const maxHeaderReadSize = 512

// ReadHeader returns the record of listed without the bytes of its parts, and the offset of the first part. It verifies
// only the key and the digest, so the caller must verify Header, and call Read after any failure.
func (s *Store) ReadHeader(listed Entry) (record *Record, partsOffset int, err error) {
	data, err := s.readUnverified(listed, 0, min(listed.Size, maxHeaderReadSize))
	if err == nil {
		record, partsOffset, err = parseHeader(data)
	}
	if err == nil && (record.Key() != listed.Key || record.Digest != listed.Digest) {
		err = ErrDamaged
	}
	return record, partsOffset, err
}

// ReadPart returns the part of size bytes whose length field is at offset. The caller must verify it, as for ReadHeader.
func (s *Store) ReadPart(listed Entry, offset, size int) ([]byte, error) {
	return s.readUnverified(listed, offset+PartPrefixSize, size)
}

func (s *Store) readUnverified(listed Entry, offset, size int) ([]byte, error) {
	file, state := s.files.locate(listed.indexed)
	if state != Present || offset+size > listed.Size {
		return nil, ErrDamaged
	}
	return s.readBytes(file, listed.indexed, offset, size)
}
