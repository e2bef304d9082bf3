package history

import (
	"errors"
	"iter"

	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// Records is the part of store.Store from which a session answers reads.
type Records interface {
	Index
	IterateEntries(keys store.Range) iter.Seq2[store.Entry, error]
	FindGoneLimit(first store.Key) (uint64, error)
	FindKeptFloor(limit store.Key) uint64
	Read(listed store.Entry) (*store.Record, error)
	ReadHeader(listed store.Entry) (record *store.Record, partsOffset int, err error)
	ReadPart(listed store.Entry, offset, size int) ([]byte, error)
}

// Completeness says whether a hall lists every record of a stream that has moved to object storage.
type Completeness uint8

const (
	// Complete means that it does.
	Complete Completeness = iota
	// Unconfirmed means that it may lack records which the peer hall has freed, and lists.
	Unconfirmed
	// Rebuilding means that its disk is new, so that it may lack any, as may the peer hall.
	Rebuilding
)

var errRebuilding = errors.New("the origin has a new disk, and has yet to list the stream's objects in its archive")

// Archive has the records of a hall's log, and those that have moved to object storage.
type Archive interface {
	Records
	GetCompleteness(stream store.StreamID) Completeness
	// RequestStream makes stream Complete ahead of the others. It does not block.
	RequestStream(stream string)
}

// readsArchive is false for repair: each hall learns of archived records from the storage.
func (s *session) readsArchive() bool { return s.Archive != nil && s.class == ClassReplay }

// getCompleteness must precede the read of the index, so that a record which is imported in between is never reported
// as absent.
func (s *session) getCompleteness(stream store.StreamID) Completeness {
	if !s.readsArchive() {
		return Complete
	}
	return s.Archive.GetCompleteness(stream)
}

// classifyExpired returns the answer for a key that the index shows as expired.
func (s *session) classifyExpired(key store.Key, completeness Completeness) Availability {
	if completeness == Complete || s.Store.IsDeleted(key) {
		return Gone
	}
	return Unknown
}
