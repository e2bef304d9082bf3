package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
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

	indexed entry
}

// List returns the first limit entries of keys in ascending order. It reads only the index.
func (s *Store) List(keys Range, limit int) ([]Entry, error) {
	found, err := s.index.findRange(keys, limit)
	entries := make([]Entry, len(found))
	for i, indexed := range found {
		entries[i] = s.describeEntry(indexed)
	}
	return entries, s.handleIndexError(err)
}

func (s *Store) describeEntry(indexed entry) Entry {
	described := Entry{Key: indexed.key, Digest: indexed.digest, Size: int(indexed.length), State: s.files.getState(indexed), indexed: indexed}
	described.IsLost = described.State == Damaged && (indexed.isLostPlaceholder() || s.files.isLost(indexed))
	return described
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
	const pageSize = 1024
	return func(yield func(Entry, error) bool) {
		for remaining := keys; ; {
			entries, err := s.List(remaining, pageSize)
			if err != nil {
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
	file, state := s.files.locate(listed.indexed)
	if state == Present {
		data, err := s.readFrameBody(file, listed.indexed)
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

func (s *Store) readFrameBody(file logFile, indexed entry) ([]byte, error) {
	data, err := s.readBytes(file, indexed, 0, int(indexed.length))
	if err == nil && crc32.Checksum(data, castagnoli) != indexed.checksum {
		return nil, ErrDamaged
	}
	return data, err
}

// readBytes returns size bytes from offset of an encoded record.
func (s *Store) readBytes(file logFile, indexed entry, offset, size int) ([]byte, error) {
	handle, err := s.fileSystem.OpenFile(file.getName())
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	data := make([]byte, size)
	_, err = handle.ReadAt(data, int64(indexed.offset)+frameHeaderSize+int64(offset))
	return data, err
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
