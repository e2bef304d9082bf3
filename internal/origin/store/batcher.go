package store

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const (
	maxQueuedRecords = 16384
	maxBatchRecords  = 8192
	// batchBytes is the capacity of each of the two write buffers.
	batchBytes = 64 << 20
	// largeBatchBytes is the size from which a batch does not wait for Options.CommitInterval.
	largeBatchBytes = 4 << 20
	// From backlogBytes or backlogRecords in the queue, the batcher reads it during Options.CommitInterval.
	// Below, that would cost a wake-up for each record and gain nothing.
	backlogBytes   = largeBatchBytes / 2
	backlogRecords = 1024
	// parallelCopyBytes is the size from which a record is copied on its own goroutine. One core
	// copies more slowly than a fast disk writes.
	parallelCopyBytes = 128 << 10
	// maxCachedBroadcasts bounds each of the two generations of the batcher's cache.
	maxCachedBroadcasts = 3 * maxBatchRecords
)

type appendRequest struct {
	record *Record
	size   int
	done   func(error)
}

// Append queues record and never blocks. If it returns nil, done is called exactly once: with nil
// after the record is durable (a repeat of the same bytes included), or with ErrConflict, ErrFull, ErrExpired
// or the store's failure. done runs on a goroutine of the store and must not block. The caller
// must not modify the record before then.
func (s *Store) Append(record *Record, done func(error)) error {
	if err := record.validate(); err != nil {
		return err
	}
	s.queueMutex.RLock()
	defer s.queueMutex.RUnlock()
	if s.queueClosed || s.Err() != nil {
		return ErrClosed
	}
	size := record.Size()
	if queuedBytes := s.queuedBytes.Add(int64(size)); queuedBytes <= s.options.QueueBytes {
		select {
		case s.queue <- appendRequest{record: record, size: size, done: done}:
			if queuedBytes >= backlogBytes || len(s.queue) >= backlogRecords {
				alarm.Signal(s.backlogSignal)
			}
			return nil
		default:
		}
	}
	s.queuedBytes.Add(-int64(size))
	return ErrBusy
}

func (s *Store) completeRequest(request appendRequest, err error) {
	s.queuedBytes.Add(-int64(request.size))
	request.done(err)
}

// batch is the unit of group commit: one write and one fdatasync.
type batch struct {
	buffer    []byte // aligned; the first length bytes hold frames
	length    int
	entries   []entry     // never reallocated; offsets are relative to buffer until the commit
	positions map[Key]int // in entries; used by the batcher only
	requests  []appendRequest
	encoders  sync.WaitGroup // goroutines that still write to buffer and entries
}

func newBatch(buffer []byte) *batch {
	return &batch{buffer: buffer, entries: make([]entry, 0, maxBatchRecords), positions: map[Key]int{}}
}

func (b *batch) canHold(request appendRequest) bool {
	return b.length+frameHeaderSize+request.size <= batchBytes && len(b.requests) < maxBatchRecords
}

func (b *batch) findEntry(key Key) *entry {
	position, found := b.positions[key]
	if !found {
		return nil
	}
	b.encoders.Wait()
	return &b.entries[position]
}

// batcher checks queued records against the index and copies them into one batch while the log
// writer commits the other. It is the only goroutine that admits keys, so the check needs no lock.
type batcher struct {
	store            *Store
	filling, writing *batch
	// nextIndex maps a broadcast (the key of its index 0) to a bound on its segments: no key at or
	// above the bound exists. It saves the index lookup for live segments. When it is full it
	// becomes previousNextIndex, which evicts the broadcasts that were idle for a generation.
	nextIndex, previousNextIndex map[Key]uint32
}

// newBatcher divides memory, which has twice batchBytes, between the two batches.
func newBatcher(s *Store, memory []byte) *batcher {
	filling, writing := newBatch(memory[:batchBytes:batchBytes]), newBatch(memory[batchBytes:])
	return &batcher{store: s, filling: filling, writing: writing, nextIndex: map[Key]uint32{}}
}

func (s *Store) startWriters(nextFileNumber uint32) error {
	memory, err := allocateAligned(2 * batchBytes)
	if err != nil {
		return err
	}
	b := newBatcher(s, memory)
	// Unbuffered: a completed send means that the previous batch is finished and indexed.
	batches := make(chan *batch)
	s.writers.Go(func() { b.run(batches) })
	s.writers.Go(func() {
		defer freeAligned(memory)
		(&logWriter{store: s, nextNumber: nextFileNumber}).run(batches)
	})
	return nil
}

func (b *batcher) run(batches chan<- *batch) {
	defer close(batches)
	intervalEnd := make(chan struct{}, 1)
	intervalTimer := alarm.NewTimer(func() { alarm.Signal(intervalEnd) })
	defer intervalTimer.Stop()
	isIntervalOver, hasBacklog := true, false
	swapBatches := func() {
		b.swapBatches()
		isIntervalOver, hasBacklog = false, len(b.store.queue) > 0
		intervalTimer.Reset(alarm.Align(time.Now(), b.store.options.CommitInterval))
	}
	for {
		var ready chan<- *batch
		var queue <-chan appendRequest
		if isIntervalOver || hasBacklog {
			queue = b.store.queue
		}
		if b.filling.length > 0 && (isIntervalOver && len(queue) == 0 || b.filling.length >= largeBatchBytes) {
			ready = batches
		}
		select {
		case ready <- b.filling:
			swapBatches()
		case <-intervalEnd:
			isIntervalOver = true
		case <-b.store.backlogSignal:
			hasBacklog = true
		case request, isOpen := <-queue:
			if b.filling.length > 0 && !(isOpen && b.filling.canHold(request)) {
				batches <- b.filling
				swapBatches()
			}
			if !isOpen {
				return
			}
			b.takeRequest(request)
		}
	}
}

// swapBatches needs the batch that was being written to be finished.
func (b *batcher) swapBatches() {
	b.filling, b.writing = b.writing, b.filling
	b.filling.length = 0
	b.filling.entries, b.filling.requests = b.filling.entries[:0], b.filling.requests[:0]
	clear(b.filling.positions)
}

func (b *batcher) takeRequest(request appendRequest) {
	if isQueued, err := b.addRequest(request); !isQueued {
		b.store.completeRequest(request, err)
	}
}

// addRequest reports whether request now waits for the filling batch. If not, err is its result.
func (b *batcher) addRequest(request appendRequest) (isQueued bool, err error) {
	key, record, filling := request.record.Key(), request.record, b.filling
	frame := filling.buffer[filling.length:]
	request.record = nil
	if b.store.IsDeleted(key) {
		return false, ErrExpired
	}
	indexed, err := b.findExisting(key)
	if errors.Is(err, ErrExpired) {
		return false, err
	} else if err != nil {
		return false, b.store.handleIndexError(err)
	}
	// A repeat of a record that is being written is written again, since that write can still fail.
	inFilling := filling.findEntry(key)
	if earlier := cmp.Or(inFilling, b.writing.findEntry(key), indexed); earlier != nil {
		switch repeated := encodeFrame(frame, key, record); {
		case !earlier.hasSameContent(&repeated):
			return false, ErrConflict
		case inFilling != nil:
			filling.requests = append(filling.requests, request)
			return true, nil
		case indexed != nil && b.store.files.getState(*indexed) == Present:
			return false, b.store.Err()
		}
	}
	if !key.isMetadata() && b.store.space.getLevel() == spaceExhausted {
		return false, ErrFull
	}
	filling.positions[key] = len(filling.entries)
	filling.entries = append(filling.entries, entry{})
	filling.requests = append(filling.requests, request)
	added, offset := &filling.entries[len(filling.entries)-1], uint32(filling.length)
	filling.length += frameHeaderSize + request.size
	encode := func() {
		*added = encodeFrame(frame, key, record)
		added.offset = offset
	}
	if request.size >= parallelCopyBytes {
		filling.encoders.Go(encode)
	} else {
		encode()
	}
	return true, nil
}

// findExisting returns the index entry of key, if there is one, and raises nextIndex past key. It returns ErrExpired
// if retention may have dropped the entry, since other bytes could then be stored under key.
func (b *batcher) findExisting(key Key) (*entry, error) {
	if !key.isMetadata() {
		broadcast := key.getBroadcast()
		bound, err := b.getNextIndex(broadcast)
		if err != nil {
			return nil, err
		}
		b.nextIndex[broadcast] = max(bound, uint32(key.Sequence)+1)
		if uint32(key.Sequence) >= bound {
			return nil, nil
		}
	}
	found, err := b.store.index.findRange(key.Range(), 1)
	if err != nil {
		return nil, err
	} else if len(found) > 0 {
		return &found[0], nil
	}
	lastExpired, err := b.store.findLastExpired(key.Stream)
	if err == nil && key.Sequence < lastExpired {
		err = ErrExpired
	}
	return nil, err
}

func (b *batcher) getNextIndex(broadcast Key) (uint32, error) {
	if bound, found := b.nextIndex[broadcast]; found {
		return bound, nil
	}
	bound, found := b.previousNextIndex[broadcast]
	if len(b.nextIndex) >= maxCachedBroadcasts {
		b.rotateCache()
	}
	if found {
		return bound, nil
	}
	lastExpired, err := b.store.findLastExpired(broadcast.Stream)
	if err != nil || lastExpired > broadcast.getLastSegment().Sequence { // any index may have had a segment
		return FirstMetadataIndex, err
	}
	highest, found, err := b.store.index.findFloor(broadcast.getLastSegment())
	if found && highest >= broadcast.Sequence {
		bound = uint32(highest) + 1
	}
	return bound, err
}

// rotateCache starts a generation. It keeps the broadcasts of both batches, whose bounds the index
// cannot give yet.
func (b *batcher) rotateCache() {
	b.previousNextIndex, b.nextIndex = b.nextIndex, map[Key]uint32{}
	for _, keys := range []map[Key]int{b.filling.positions, b.writing.positions} {
		for key := range keys {
			if !key.isMetadata() {
				b.nextIndex[key.getBroadcast()] = b.previousNextIndex[key.getBroadcast()]
			}
		}
	}
}
