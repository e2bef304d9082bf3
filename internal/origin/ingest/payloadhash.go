package ingest

import (
	"errors"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// cachedHashCount segments exceed a publisher's resend buffer of 90 s.
	cachedHashCount = 128
	// maxHashReadCount bounds the records that one call of Store.ReadIndex reads, so that a long query delays no open.
	maxHashReadCount = 4
)

// hashCache has the segment.HashPayloads of a stream's latest durable segments. The index has no room for them.
type hashCache [cachedHashCount]struct {
	sequence segment.Sequence
	hash     uint64
}

func (c *hashCache) add(sequence segment.Sequence, hash uint64) {
	entry := &c[sequence.Index()%cachedHashCount]
	entry.sequence, entry.hash = sequence, hash
}

// find returns 0 if sequence is not cached.
func (c *hashCache) find(sequence segment.Sequence) uint64 {
	if entry := c[sequence.Index()%cachedHashCount]; entry.sequence == sequence {
		return entry.hash
	}
	return 0
}

// hashedEntry is an entry of the index, with its wire.Stored.PayloadHash.
type hashedEntry struct {
	store.Entry
	payloadHash uint64
}

// hashEntries appends entries to hashed, and passes the result to doneLocked. An unreadable record becomes store.Damaged.
// It may be called only by the argument of Store.ReadIndex.
func (h *Hall) hashEntries(stream *streamState, entries []store.Entry, hashed []hashedEntry, doneLocked func([]hashedEntry)) {
	for readCount := 0; len(entries) > 0; entries = entries[1:] {
		if readCount == maxHashReadCount {
			h.options.Store.ReadIndex(func(Index) { h.hashEntries(stream, entries, hashed, doneLocked) })
			return
		}
		h.mutex.Lock()
		next := hashedEntry{entries[0], stream.hashes.find(segment.Sequence(entries[0].Key.Sequence))}
		h.mutex.Unlock()
		if next.payloadHash == 0 && next.State == store.Present {
			readCount++
			if record, err := h.options.Store.Read(next.Entry); err == nil {
				next.payloadHash = segment.HashPayloads(record.Parts)
			} else if !errors.Is(err, store.ErrExpired) {
				next.State = store.Damaged
			}
		}
		hashed = append(hashed, next)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	doneLocked(hashed)
}
