package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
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
	// maxRepeatReadCount bounds the concurrent reads that compare a repeat with the stored record.
	maxRepeatReadCount = 8
)

type appendRequest struct {
	record      *Record
	placeholder *Placeholder // in place of record
	isRewrite   bool         // record is written also if it is present
	size        int
	done        func(error)
}

// Append queues record and never blocks. If it returns nil, done is called exactly once: with nil
// after the record is durable (a repeat of the same bytes included), or with ErrConflict, ErrFull, ErrExpired,
// ErrDamaged (see Record.IsFromClient) or the store's failure.
// done runs on a goroutine of the store and must not block. The caller
// must not modify the record before then.
func (s *Store) Append(record *Record, done func(error)) error {
	if err := record.validate(); err != nil {
		return err
	}
	return s.enqueueRequest(appendRequest{record: record, size: record.Size(), done: done})
}

func (s *Store) enqueueRequest(request appendRequest) error {
	s.queueMutex.RLock()
	defer s.queueMutex.RUnlock()
	if s.queueClosed || s.Err() != nil {
		return ErrClosed
	}
	size := request.size
	if queuedBytes := s.queuedBytes.Add(int64(size)); queuedBytes <= s.options.QueueBytes {
		select {
		case s.queue <- request:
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
	buffer        []byte // aligned; the first length bytes hold frames
	length        int
	entries       []entry     // never reallocated; offsets are relative to buffer until the commit
	positions     map[Key]int // in entries; used by the batcher only
	offsets       []int       // of each entry's frame in buffer; used by the batcher only
	requests      []appendRequest
	replacedFiles []uint32       // the log files with earlier frames of its keys
	isFinished    atomic.Bool    // the log writer has indexed it, or failed
	encoders      sync.WaitGroup // goroutines that still write to buffer and entries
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

// hasRecord reports whether the record that b has under key is encoded.
func (b *batch) hasRecord(key Key, encoded []byte) bool {
	position := b.positions[key]
	return bytes.Equal(b.buffer[b.offsets[position]+frameHeaderSize:][:b.entries[position].length], encoded)
}

// addFrame reserves a frame for a record of size bytes, and returns its entry, which the caller must set.
func (b *batch) addFrame(key Key, size int, request appendRequest) *entry {
	b.positions[key] = len(b.entries)
	b.entries, b.offsets, b.requests = append(b.entries, entry{}), append(b.offsets, b.length), append(b.requests, request)
	b.length += frameHeaderSize + size
	return &b.entries[len(b.entries)-1]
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
	b.filling.offsets, b.filling.replacedFiles = b.filling.offsets[:0], nil
	b.filling.isFinished.Store(false)
	clear(b.filling.positions)
}

func (b *batcher) takeRequest(request appendRequest) {
	if isQueued, err := b.addRequest(request); !isQueued {
		b.store.completeRequest(request, err)
	}
}

// addRequest reports whether request is completed later. If not, err is its result.
func (b *batcher) addRequest(request appendRequest) (isQueued bool, err error) {
	if request.placeholder != nil {
		return b.addPlaceholder(request)
	}
	key, record, filling := request.record.Key(), request.record, b.filling
	frame := filling.buffer[filling.length:]
	request.record = nil
	if b.store.IsDeleted(key) {
		return false, ErrExpired
	}
	indexed, err := b.findExisting(key)
	if errors.Is(err, ErrExpired) && !record.IsFromClient && b.store.IsKept(key) {
		err = nil // the peer hall's copy of a record that is older than this hall's expired ones
	}
	if errors.Is(err, ErrExpired) {
		return false, err
	} else if err != nil {
		return false, b.store.handleIndexError(err)
	}
	earlier, pending := b.findNewest(key, indexed)
	if earlier != nil && record.IsFromClient && earlier.excludes(record) {
		return false, ErrConflict
	} else if earlier != nil && record.IsFromClient && earlier.isExpiredPlaceholder() { // which has no digest to compare
		return false, ErrExpired
	}
	// A repeat of a record that is being written is written again, since that write can still fail.
	if earlier != nil && !earlier.isPlaceholder() {
		repeated, file := encodeFrame(frame, key, record), uint32(math.MaxUint32)
		if pending == nil {
			file = earlier.file
		}
		switch {
		case !earlier.hasSameContent(&repeated) || pending != nil && !pending.hasRecord(key, frame[frameHeaderSize:][:request.size]):
			if !b.store.mayReplace(record, file) {
				return false, ErrConflict
			}
		case pending == filling:
			filling.requests = append(filling.requests, request)
			return true, nil
		// Only the peer hall's copy shows which bytes of this digest were acknowledged, and no comparison is to come.
		case pending == nil && record.IsFromClient && b.store.isVerified.Load() &&
			b.store.files.getState(*indexed) == Damaged && b.store.requestRepair(*indexed):
			return false, ErrDamaged
		case indexed == nil || request.isRewrite || b.store.files.getState(*indexed) != Present:
		case key.isMetadata():
			return false, b.store.Err()
		default:
			b.store.startComparison(request, record, *indexed)
			return true, nil
		}
	}
	// Retention frees the space of a kept record only after it has been written again.
	mayUseReserve := key.isMetadata() || request.isRewrite && b.store.IsKept(key)
	if !mayUseReserve && b.store.space.getLevel() == spaceExhausted {
		return false, ErrFull
	}
	if indexed != nil && !indexed.isPlaceholder() && !key.isMetadata() {
		filling.replacedFiles = append(filling.replacedFiles, indexed.file)
	}
	if record.IsFromClient && !b.store.isVerified.Load() {
		b.store.clientWrites.addKey(key)
	}
	offset := uint32(filling.length)
	added := filling.addFrame(key, request.size, request)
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

// findNewest returns the newest entry of key, and its batch unless it is indexed.
func (b *batcher) findNewest(key Key, indexed *entry) (*entry, *batch) {
	for _, pending := range [...]*batch{b.filling, b.writing} {
		if found := pending.findEntry(key); found != nil {
			return found, pending
		}
	}
	return indexed, nil
}

// startComparison completes request once record, which has the checksums of indexed, has been compared with its bytes.
func (s *Store) startComparison(request appendRequest, record *Record, indexed entry) {
	s.startRead(func() {
		stored, err := s.Read(s.describeEntry(indexed))
		switch {
		case err == nil && bytes.Equal(stored.Header, record.Header) && slices.EqualFunc(stored.Parts, record.Parts, bytes.Equal):
			err = s.Err()
		case err == nil && !s.mayReplace(record, indexed.file):
			err = ErrConflict
		case err == nil || err == ErrDamaged || err == ErrExpired:
			request.record, request.isRewrite = record, err == nil
			if err = s.enqueueRequest(request); err == nil {
				s.queuedBytes.Add(-int64(request.size))
				return
			}
		}
		s.completeRequest(request, err)
	})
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
