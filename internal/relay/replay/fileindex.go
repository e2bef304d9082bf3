package replay

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// A fileIndex is kept for indexLifetime after its last use, since a player that seeks makes many requests. It takes 100 bytes a segment.
	indexLifetime = 10 * time.Minute
	maxIndexCount = 16
)

// fileIndex maps the bytes of a remuxed file to its segments. No stored size gives that: building it reads the whole file.
// Each request continues what earlier ones have built, whether they were cancelled or the recording has grown.
type fileIndex struct {
	key    string
	usedAt time.Time // guarded by indexCache.mutex

	lock   chan struct{} // guards the following
	pieces []piece       // only appended to or replaced, since requests read it without the lock
	after  remuxer       // the state after pieces, if there are any
}

// piece is the bytes of one segment in the file.
type piece struct {
	source       selection
	before       remuxer
	end          int64
	checksum     uint32
	fileChecksum uint32 // of the file up to end
}

type indexCache struct {
	mutex   sync.Mutex
	indexes []*fileIndex // least recently used first
}

// getIndex returns the index for key, which is empty if it is new.
func (c *indexCache) getIndex(key string) *fileIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	used := &fileIndex{key: key, lock: make(chan struct{}, 1)}
	c.indexes = slices.DeleteFunc(c.indexes, func(index *fileIndex) bool {
		if index.key == key {
			used = index
		}
		isExpired := time.Since(index.usedAt) > indexLifetime && len(index.lock) == 0
		return index == used || isExpired
	})
	used.usedAt = time.Now()
	c.indexes = append(slices.Delete(c.indexes, 0, max(len(c.indexes)+1-maxIndexCount, 0)), used)
	return used
}

func (c *indexCache) removeIndex(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.indexes = slices.DeleteFunc(c.indexes, func(index *fileIndex) bool { return index.key == key })
}

// formatIndexKey leaves out the end of the last range, so that a file shares the index of its prefixes.
func (e *exchange) formatIndexKey(m remuxer, ranges []selection) string {
	lastRange := ranges[len(ranges)-1]
	return fmt.Sprintln(e.archive.stream, ranges[:len(ranges)-1], lastRange.first, lastRange.rendition, m.start, m.repeatsParameterSets)
}

// listPieces returns the pieces of the file that m makes of the segments of ranges that are stored now.
func (e *exchange) listPieces(m remuxer, ranges []selection) ([]piece, error) {
	key := e.formatIndexKey(m, ranges)
	index := e.output.server.indexes.getIndex(key)
	select {
	case index.lock <- struct{}{}:
		defer func() { <-index.lock }()
	case <-e.Context().Done():
		return nil, e.Context().Err()
	}
	defer e.output.server.indexes.getIndex(key) // a build can take longer than indexLifetime
	if err := e.discardOutdatedPieces(index, ranges); err != nil {
		return nil, err
	}
	if err := e.extendIndex(index, m, ranges); err != nil {
		return nil, err
	}
	count := index.countPiecesBefore(ranges[len(ranges)-1].last + 1)
	if count == 0 {
		return nil, newEmptyRangeRefusal(ranges[0])
	}
	return index.pieces[:count], nil
}

func (i *fileIndex) countPiecesBefore(sequence segment.Sequence) int {
	count, _ := slices.BinarySearchFunc(i.pieces, sequence, func(p piece, sequence segment.Sequence) int {
		return cmp.Compare(p.source.first, sequence)
	})
	return count
}

// discardOutdatedPieces cuts index at its first hole that a resend or repair has filled.
func (e *exchange) discardOutdatedPieces(index *fileIndex, ranges []selection) error {
	var holes []selection
	for _, r := range ranges {
		for _, p := range index.pieces[index.countPiecesBefore(r.first):] {
			if r.first > r.last {
				break
			}
			if r.first < p.source.first {
				holes = append(holes, selection{r.first, min(p.source.first-1, r.last), r.rendition})
			}
			r.first = p.source.first + 1
		}
	}
	return e.archive.readRanges(e.Context(), holes, false, func(header *segment.Segment) error {
		if count := index.countPiecesBefore(header.Sequence); count < len(index.pieces) {
			index.after = index.pieces[count].before
			index.pieces = slices.Clip(index.pieces[:count])
		}
		return nil
	})
}

// extendIndex adds the segments of ranges that follow the last piece. m is the state before the first piece.
func (e *exchange) extendIndex(index *fileIndex, m remuxer, ranges []selection) error {
	var previous piece
	if len(index.pieces) > 0 {
		previous, m = index.pieces[len(index.pieces)-1], index.after
	}
	ranges = slices.Clone(ranges)
	for position := range ranges {
		ranges[position].first = max(ranges[position].first, previous.source.last+1)
	}
	var buffer []byte
	return e.readFileRanges(ranges, func(stored *segment.Segment) (err error) {
		before := m
		if buffer, err = m.appendSegment(buffer[:0], stored); err != nil {
			return err
		}
		if before.videoConfig.IsEqual(m.videoConfig) {
			m.videoConfig = before.videoConfig // a configuration may alias its segment's payload
		}
		previous = piece{
			source: selection{stored.Sequence, stored.Sequence, int(stored.Rendition)}, before: before, end: previous.end + int64(len(buffer)),
			checksum: segment.ComputeChecksum(buffer), fileChecksum: segment.ExtendChecksum(previous.fileChecksum, buffer),
		}
		index.pieces, index.after = append(index.pieces, previous), m
		e.output.extendDeadline()
		return nil
	})
}
