package replay

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// The cache holds cacheSize bytes, which is 200 s of video at 2.5 Mbit/s, for cacheTimeout after their last use.
	cacheSize    = 64 << 20
	cacheTimeout = time.Minute
	// entryOverhead is about the memory of an entry beside its payload.
	entryOverhead = 512
)

type segmentKey struct {
	stream    string
	sequence  segment.Sequence
	rendition int
}

type cacheEntry struct {
	key     segmentKey
	segment *segment.Segment
	expiry  *time.Timer
}

func (e *cacheEntry) getSize() int { return cap(e.segment.Payload) + entryOverhead }

// segmentCache has the segments that VOD players have lately requested. The zero value is ready.
type segmentCache struct {
	mutex sync.Mutex
	byKey map[segmentKey]*list.Element
	order list.List // of *cacheEntry, least recently used first
	size  int
}

// findSegment returns nil for one that is not cached.
func (c *segmentCache) findSegment(key segmentKey) *segment.Segment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.byKey[key]
	if element == nil {
		return nil
	}
	c.order.MoveToBack(element)
	entry := element.Value.(*cacheEntry)
	entry.expiry.Reset(cacheTimeout)
	return entry.segment
}

// setSegment replaces the entry of key, or removes it if stored is nil.
func (c *segmentCache) setSegment(key segmentKey, stored *segment.Segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.byKey[key]; element != nil {
		c.removeLocked(element)
	}
	if stored == nil {
		return
	}
	if c.byKey == nil {
		c.byKey = map[segmentKey]*list.Element{}
	}
	entry := &cacheEntry{key, stored, time.AfterFunc(cacheTimeout, func() { c.setSegment(key, nil) })}
	c.byKey[key] = c.order.PushBack(entry)
	for c.size += entry.getSize(); c.size > cacheSize; {
		c.removeLocked(c.order.Front())
	}
}

func (c *segmentCache) removeLocked(element *list.Element) {
	entry := c.order.Remove(element).(*cacheEntry)
	entry.expiry.Stop()
	delete(c.byKey, entry.key)
	c.size -= entry.getSize()
}

// fetchSegment returns a segment that was stored at some instant after the request arrived. Its payload leaves the
// halls once, however many players ask for it.
func (s *Server) fetchSegment(ctx context.Context, key segmentKey) (*segment.Segment, error) {
	if cached := s.findStoredCopy(ctx, key); cached != nil {
		return cached, nil
	}
	return s.segmentReads.runShared(ctx, key, func(ctx context.Context) (*segment.Segment, error) {
		if cached := s.findStoredCopy(ctx, key); cached != nil { // the previous batch has read it
			return cached, nil
		}
		if err := takeSlot(ctx, s.shortSlots); err != nil {
			return nil, err
		}
		defer func() { <-s.shortSlots }()
		source := s.newArchive(key.stream)
		stored, err := source.readSegment(ctx, key.sequence, key.rendition)
		if s.cache.setSegment(key, stored); err == nil && stored == nil {
			absence := newRefusal(wire.CodeNotFound, "segment %v is not stored", key.sequence)
			err = cmp.Or[error](source.checkStored(ctx, key.sequence.Epoch()), absence)
		}
		return stored, err
	})
}

// findStoredCopy returns the cached segment if a hall confirms that its epoch has not been deleted. One header answers
// for all the requests of that epoch.
func (s *Server) findStoredCopy(ctx context.Context, key segmentKey) *segment.Segment {
	cached := s.cache.findSegment(key)
	if cached == nil {
		return nil
	}
	epoch := recordingKey{key.stream, key.sequence.Epoch()}
	isStored, _ := s.epochChecks.runShared(ctx, epoch, func(ctx context.Context) (bool, error) {
		sets, err := s.newArchive(key.stream).readBatch(ctx, key.sequence, key.sequence, history.HeadersOnly)
		return len(sets) > 0, err
	})
	if !isStored { // a read of the segment itself then gives the error
		return nil
	}
	return cached
}

// recordingKey names one epoch of a stream.
type recordingKey struct {
	stream string
	epoch  uint32
}
