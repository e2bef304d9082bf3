package store

import (
	"errors"
	"math"
	"time"
)

// A placeholder is a frame without a record. It keeps what the peer hall knows of a record that it cannot deliver, so
// that an acknowledged segment is never taken for one that did not exist. A copy of the record replaces it.

// Placeholder is the argument of AppendPlaceholder.
type Placeholder struct {
	key       Key
	value     uint64 // in the frame's digest field: a State, or under goneLimitSequence the limit
	digestTag uint32 // in the frame's checksum field; see Entry.GetDigestTag
}

// goneLimitSequence is a metadata index of epoch 0, which no broadcast has.
const goneLimitSequence = FirstMetadataIndex

// Release 547cd82, to which an origin can be rolled back, fails to parse an empty record. With these values its scan
// skips the frame, and it takes the entry for damaged.
const (
	placeholderChecksum    = 1
	placeholderIndexOffset = math.MaxUint32
)

// NewLostPlaceholder states that key was stored and that neither hall can read it. Its entry is Damaged.
// digestTag is the peer's Entry.GetDigestTag, or 0.
func NewLostPlaceholder(key Key, digestTag uint32) Placeholder {
	return Placeholder{key, uint64(Damaged), digestTag}
}

// computeDigestTag shortens a digest to a value above placeholderChecksum.
func computeDigestTag(digest uint64) uint32 {
	return max(uint32(digest^digest>>32), placeholderChecksum+1)
}

// GetDigestTag returns what a lost placeholder can keep of the record's digest, or 0 if that is not known.
func (e *Entry) GetDigestTag() uint32 { return e.indexed.getDigestTag() }

func (e *entry) getDigestTag() uint32 {
	if !e.isPlaceholder() {
		return computeDigestTag(e.digest)
	} else if e.checksum > placeholderChecksum {
		return e.checksum
	}
	return 0
}

// excludes reports whether e is the placeholder of a lost record that is known to differ from record.
func (e *entry) excludes(record *Record) bool {
	return e.isLostPlaceholder() && e.getDigestTag() != 0 && e.getDigestTag() != computeDigestTag(record.Digest)
}

// NewExpiredPlaceholder takes a range of IterateExpired.
func NewExpiredPlaceholder(keys Range) Placeholder {
	if keys.First == 0 {
		return Placeholder{key: Key{keys.Stream, goneLimitSequence}, value: keys.Last}
	}
	return Placeholder{key: Key{keys.Stream, keys.Last}, value: uint64(Expired)}
}

// NewGonePlaceholder states that the peer hall has deleted a segment. It replaces only an entry that is Damaged.
func NewGonePlaceholder(key Key) Placeholder { return Placeholder{key: key, value: uint64(Expired)} }

func (e *entry) isPlaceholder() bool { return e.length == 0 }

func (e *entry) isGoneLimit() bool { return e.isPlaceholder() && e.key.Sequence == goneLimitSequence }

func (e *entry) isLostPlaceholder() bool {
	return e.isPlaceholder() && !e.isGoneLimit() && e.digest == uint64(Damaged)
}

func (e *entry) isExpiredPlaceholder() bool { return e.isPlaceholder() && !e.isLostPlaceholder() }

// HasDigest is false for a placeholder.
func (e *Entry) HasDigest() bool { return e.Size > 0 }

// AppendPlaceholder is Append for a placeholder. It succeeds without a write if the store knows as much.
func (s *Store) AppendPlaceholder(placeholder Placeholder, done func(error)) error {
	return s.enqueueRequest(appendRequest{placeholder: &placeholder, size: frameHeaderSize, done: done})
}

// addPlaceholder is addRequest for a placeholder.
func (b *batcher) addPlaceholder(request appendRequest) (isQueued bool, err error) {
	added := entry{key: request.placeholder.key, digest: request.placeholder.value, checksum: max(request.placeholder.digestTag, placeholderChecksum)}
	// This precedes the lookup, which covers a finished batch. An unfinished write of a placeholder can still fail.
	if unfinished := b.writing.findEntry(added.key); unfinished != nil && !b.writing.isFinished.Load() {
		if !unfinished.isPlaceholder() {
			return false, nil
		} else if added.isGoneLimit() {
			added.digest = max(added.digest, unfinished.digest)
		}
	}
	indexed, err := b.findExisting(added.key)
	isGone := errors.Is(err, ErrExpired)
	if err != nil && !isGone {
		return false, b.store.handleIndexError(err)
	} else if isGone && !added.isGoneLimit() || b.store.IsDeleted(added.key) {
		return false, nil
	}
	if added.isExpiredPlaceholder() && !added.key.isMetadata() {
		if indexed == nil || b.store.files.getState(*indexed) != Damaged {
			return false, nil
		}
		if !indexed.isPlaceholder() && b.filling.findEntry(added.key) == nil {
			b.filling.replacedFiles = append(b.filling.replacedFiles, indexed.file)
		}
		indexed = nil
	}
	for _, earlier := range []*entry{b.filling.findEntry(added.key), indexed} {
		if earlier == nil || added.isGoneLimit() && earlier.digest < added.digest {
			continue
		}
		if earlier == indexed && added.isLostPlaceholder() && b.store.files.getState(*indexed) == Damaged {
			b.store.files.markLost(*indexed)
		}
		return false, nil
	}
	putFrameHeader(b.filling.buffer[b.filling.length:], added)
	added.offset = uint32(b.filling.length)
	*b.filling.addFrame(added.key, 0, request) = added
	return true, nil
}

// CountLost returns the number of records, neither expired nor deleted, that a lost placeholder has named since Open.
func (s *Store) CountLost() int { return s.files.countLost() }

// IsUnverified reports whether a Record with IsPeerCopy may replace the record of listed. That holds for what was
// written between a start and MarkVerified: the disk may then lack other bytes that were acknowledged under its key.
func (s *Store) IsUnverified(listed Entry) bool { return s.isFileUnverified(listed.indexed.file) }

func (s *Store) isFileUnverified(number uint32) bool {
	numbers := s.unverifiedFrom.listNumbers()
	return !s.isVerified.Load() && len(numbers) > 0 && number >= numbers[0]
}

// mayReplace reports whether record takes the place of other bytes in log file number. If both halls' copies are
// unverified and one was acknowledged, the other hall lost it afterwards, and so has the later start.
func (s *Store) mayReplace(record *Record, number uint32) bool {
	if s.options.ReplacesRecords {
		return true
	}
	return record.IsPeerCopy && s.isFileUnverified(number) && record.UnverifiedSince < s.unverifiedSince.Load()
}

// MarkVerified states that the store has been compared with the peer hall's, and has all of its keys.
func (s *Store) MarkVerified() error {
	s.verificationMutex.Lock()
	defer s.verificationMutex.Unlock()
	if s.isVerified.Swap(true) {
		return nil
	}
	return errors.Join(s.unverifiedFrom.removeMarkers(0, math.MaxUint32), s.clientWrites.removeAll(), s.fileSystem.SyncDirectory())
}

// markUnverified precedes the creation of log file number.
func (s *Store) markUnverified(number uint32) error {
	s.verificationMutex.Lock()
	defer s.verificationMutex.Unlock()
	if s.isVerified.Load() {
		return nil
	}
	s.unverifiedSince.CompareAndSwap(0, uint64(time.Now().UnixMicro()))
	return s.unverifiedFrom.addFirstMarker(number)
}
